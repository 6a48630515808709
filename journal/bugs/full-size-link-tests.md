# The full-size link tests, run whole

A model ran every case of `TestFullFlap`, `TestFullOutage` and `TestFullTrouble`, and seed 489, with their limits unchanged. The runs were of c2799fb. The cases with a slow link were run again after
[the bug that they showed](full-queue-drops-beacons.md) was fixed. Every case finished its catch-up. `knownMisses` in `internal/link` marks those that miss a limit.

| Cases that miss | By | On aae4cc0, before the last fixes |
|---|---|---|
| Lit for 60 minutes and dark for 30, four cases | 1.30 to 1.34 times the floor, against 1.3 | Three missed. Both ways on the reference link was not run |
| 2 minutes of darkness, four cases | 12 to 18 minutes, against 10 | The narrow one missed. The others were not run |
| 5 or 30 s of darkness, four cases; 5 minutes, one | 5.7 against 5; 20.2 against 20 | Not run. One of 30 s missed on 3c9c54b |
| Half the rate, 60 million payments | 1.21, against 1.2 | **It passed, at 1.19** |
| A twentieth, 60 million | 1.23, against 1.2 | Not run to its end. It took 1.27 on 3c9c54b |
| Two links, both sizes | 1.23 and 1.27, against 1.15 | 1.23 with 60 million, where it is now **1.27** |
| Seed 489 | 115 minutes, against 97 | The same |

The two bold figures are costs of [the fix for live entries](live-entries-wait-two-round-trips.md), each from one run. So is a healthy catch-up of 60 million payments, which takes 1.09 times its floor in place of 1.06.
The full one takes 1.06, as on 3c9c54b.

A twentieth of the rate at full size takes 40 minutes of a core, and was last run on a3e104c. It took 1.15 times its floor, and its live p99 missed 46 minutes by 4 s. The next commit lowered
that figure in the smaller case, so this one is not marked, and has no verdict since.
