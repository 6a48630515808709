# Refused requests to pay made a restart take minutes

A model wrote this. **Found by** a tester, a model: after 11,000 refusals from one holder, restarts took 47 to 98 s, and meanwhile other payments took 66 to 133 ms.

**Cause.** A request can look 99 earlier ones up, each in a page of every run of the calendar. It counted as one look-up towards a snapshot, and as the cheapest kind in its token's share.

**Fix.** The calendar counts the bytes that a command's scans go through, and those count towards a snapshot. That covers holds, refunds and expiries too. The service times the look-ups first, as it does a refund's, so a token has one costly request in the log at a time. The search also starts with the newest requests and ends at the twentieth unpaid one, so the script's refusal takes 20 look-ups and not 99.

A record for each paid request under its pair would need one scan. It would need a format, and an answer from afar doesn't say when its request stops counting.

**Test.** `ledger.TestARefusedRequestToPayCountsItsLookUpsTowardsASnapshot`. No Go test covers the token's share.

**Cost.** `RequestPayment` makes one read before it submits. Snapshots come sooner where the calendar is large.
