# A failover gave a token a fresh share of answers

**Found by** the model that wrote the shares, which listed it as a limit.

**Cause.** Only the leader counted a token's recorded answers, in memory. So each change of leader could let one more burst in.

**Fix.** Every replica counts answers as it applies them, and a snapshot keeps the counts. The leader still reserves for the batches in progress, and raises its count to the ledger's before each.

We had set this way aside because a follower knows neither a token's rate nor the time of an old answer. That was wrong: the ledger's record of a token has its share, and
every command has a reading of the clock. So no command changed. Telling followers the debts in heartbeats would have had room for only a few dozen tokens.

**Tests.** `service.TestATokensShareOutlastsAFailover` hands over between real replicas, and `ledger.TestATokensDebtOutlastsARestart` opens a snapshot. They replace the known issue's test, whose scripted
replicas had no ledger, and whose token had no record. Every token with a share is issued by the outpost, and so has one.

**Cost.** Applying a batch looks its token up once more. A batch that was recorded but left in doubt by a failover needs room in the share to be sent again, as it does with no failover.
The count begins at format 4, and is not used while an outpost's readings stand at the genesis.
