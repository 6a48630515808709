# Four small faults in messages between banks

A model that tested 46dfa334 on real processes found these. A model made the fixes and wrote this. None has a cost beyond the refusal.

| It showed as | Cause | Fix | Test in `clearing` |
|---|---|---|---|
| A total or an original amount in dollars passed | Only the transaction's own amount had its currency checked | They must have that currency | `TestAMistakeStopsTheWholeMessage` |
| `2027-01-12+14:00` was paid 14 hours before that date began anywhere | The offset was applied, and then 14 hours again | The date counts as it is written. Honouring the offset would refuse banks east of Greenwich that write `Z` after their own date | `TestAMessageWaitsForItsOutpostItsDayAndOneCurrency` |
| An end-to-end id with trailing spaces could not be returned | The reader trimmed only the message's | Both are trimmed | `TestAllThatAReturnSaysMustMatch` |
| Two equal returns with no `RtrId` both got `ACSC`, and one was made | The second replayed the first | It is a mistake. If they name the payment in two ways, the second is `PDNG` | `TestAMistakeStopsTheWholeMessage`, `TestAReturnWithNoIDIsMadeOnceForEachPayment` |
