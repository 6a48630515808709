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

## After the fixes for narrow and slow links

[Those fixes](two-narrow-links.md) were followed by only a part of these tests, since the whole takes about seven hours of a core. A small change in the size of reports moves any case by a little, so a mark that was not rerun may be stale.

| Cases | Code | Verdict |
|---|---|---|
| `TestFullHealthy` at a quarter scale, and seed 489 | Final | All pass, but for seed 489 |
| Two links, and a twentieth, with 60 million payments | Final | 1.29 and 1.24 times the floor, where they took 1.27 and 1.23. The live p99 of the second is 32 minutes |
| 5 minutes of darkness one way, 30 before the end, on the reference link | Final | Costs 19.8 minutes, against 20, as on aae4cc0. Its miss had been a regression, and its mark is gone |
| The undisturbed full conjunction | Final | 1.06 times the floor, as before |
| All 96 narrow cases of `TestFullFlap` and `TestFullOutage` | Before [the](short-passes-take-return-loss.md) [two](one-way-passes-forget-cut-leader.md) last fixes | The three that are marked miss, and no other |
| A twentieth, at full size | The same | Passes, at 1.18 times the floor, with a live p99 of 15 minutes |
| Eight cases of `TestFullTrouble` with a steady, flapping or one-way link | The same | All pass. With the return path dark, the full size takes 1.17 where it took 1.09, against 1.25 |
| Half the rate, a dip and 40% loss, with 60 million payments | With only the first fixes | 1.10, 1.13 and 1.10 |

The other cases of `TestFullTrouble`, and of the reference link, were not run to their end.

## The whole again, on 8ca3cc3

A model ran all 220 cases with their limits and seeds unchanged. Every case finished its catch-up, and every marked case still missed. Two more miss, and are now marked:

| Case | By | Before |
|---|---|---|
| 5 s of darkness both ways, an hour before the end, on the reference link | 6.4 minutes, against 5 | It passed on c2799fb |
| A tenth of the rate for 30 minutes, at full size | 1.21 times the floor, against 1.2 | 1.17 |

Their logs also showed [a bug that no limit of these tests catches](flapping-link-holds-up-finality.md). The one later change to links, [for two leaders that are cut off](both-leaders-cut-stop-finality.md),
touches only calls, which these tests' single replicas don't make.
