# After a step back and a reboot, the next upgrade waits for every peer

A tester, a model, showed this on real processes. A replica was upgraded, went back to the third release, and its machine rebooted. Upgraded again while a peer was down, it waited for that peer or a vouch,
and the outpost took no payments. Nothing was lost. **It is not fixed.**

## Cause

The first upgrade left the replica's placement on its disk and with its peers. The reboot took the witness that held it, and the third release's witness has no placements.
So the inherited witness doesn't match, and the replica counts as having none.

## Why it is left

The inherited witness could take the disk's placement. But a placement shows that no other machine has run the replica since, only because each move draws a new one, and the third release draws none.
A replica that moved there would bring its number along, while the machine that it left may still have a witness with the same number. The peers could not tell the two apart, which is [how payments were lost before](stale-witness-after-move.md).

A first upgrade draws a new placement once its witness stands. Doing that here too may be sound, but it changes who may vote, and there was no time for the argument and the random faults that this needs. It was not built.

## What to do

Have all the outpost's replicas up for the upgrade that follows a step back. `replica restart` refuses with a peer down.
