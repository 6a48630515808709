# A failover gives a token a fresh share of answers

Still open. `service.TestKnownIssueAFailoverResetsATokensShare` passes while it shows.

**Found by** the model that wrote the shares, which listed it as a limit.

**Cause.** Only the leader counts a token's recorded answers, in memory. So each change of leader may let one more burst in. Nothing is lost or answered wrongly, and no holder can cause a failover.

**Weighed, and not built.**

| Way | Trouble |
|---|---|
| The leader tells its followers each token's debt in heartbeats | A heartbeat has room for a few dozen tokens. The debt includes batches in doubt, so their retries, which come just after a failover, could be turned away for as long as the batch takes to earn |
| Every replica counts answers as it applies them | Exact, but a follower doesn't know a token's rate, and a replay would count old answers as new. The rate and the time would have to be in the command |
