# No storm met cold files together with gaps in a vault's log

**Found by** a model, in a review of changed tests. Another wrote this.

After seed 27011000 failed, `sim.TestRandomRestoresWithColdFiles` kept 4 MiB of log in place of 8 KiB. The test had been wrong: it required that no restore names a gap, and 8 KiB makes gaps.

**Change.** `sim.TestRandomRestoresWithColdFilesAndGaps` runs the same storm with 8 KiB. A restore may refuse there only by naming a gap, which the operator then gives up. Everything else is required as before.
Seeds 1, 2, 3 and 27011000 pass, so the product was not changed. It adds three seeds of about half a minute to CI.

**Not established.** We did not count how many restores in those runs named a gap. Neither storm requires that answers of a second ago survive, and the first never has. Only `sim.TestRandomRestoresFromVaults` does.
A reviewer, also a model, ran it with `-seeds 40`, and 2 of its 10 restores named a gap.
