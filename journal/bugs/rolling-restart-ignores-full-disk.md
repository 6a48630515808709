# `replica restart` went ahead beside a replica that could not take payments

**Found by** two models that tested upgrades and the operator's tools.

**How it showed.** With one follower short of space or far behind, the command restarted the other, and payments were turned away or hung.

**Cause.** Its guard asked only whether each replica votes.

**Fix.** Before each restart every replica must also have room, and have applied what was committed a quarter of a second before. One that is behind is waited for, within `--timeout`.
`replica replace` keeps the old question, since the replica that it stops is the one at fault.

**Test.** `cli.TestARestartWaitsUntilAReplicaCanBeSpared`.

**Cost.** A quarter of a second for each replica.
