# A closed sender's request stays open at its home

A model found this as a tester, and another model looked at it. **It is not fixed.** The payer's home says `void`, and the sender's says `open` until the request expires. No money moves wrongly.

**Cause.** The payer's home can pay the request until it hears of the closure. The sender's home has no replicated record of when that was.

| Option | Why not |
|---|---|
| Say `void` at once, or once the closure is final here | Finality shows that the payer's clock has passed the closure, and not that the closure has arrived. A request could then go from `void` to `paid`, after its sender had asked for the money another way |
| Go by the peer's last report of what it holds | That is not replicated, so replicas could disagree |

A fix needs the payer's home to say in its stream, or in a logged report, that it has heard.

**Test.** `holding.TestKnownIssueAClosedSendersRequestStaysOpenAtItsHome`.
