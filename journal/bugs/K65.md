# The drawn link cases had looser limits than the targets

**Found by** a model that listed the loosened tests.

The twelve drawn conjunctions were held to 1.2 times their floor. They now have the targets: 1.15 for a rhythm, and 1.12 for a slow link. All were run with the sender of [K45](K45.md).

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Times the floor | 1.13 | 1.10 | **1.16** | **1.27** | 1.10 | 1.11 | 1.11 | **1.16** | **1.13** | 1.13 | 1.08 | **1.15** |

The five that miss are marked, and none may take longer than it was allowed before. The other cases in `knownMisses` already had their original limits, and are marked. Their factors only bound how much worse they may get.

**Not done.** CI still skips most full-size cases, which take hours. `TestFullOutage`, the reference half of `TestFullFlap` and half of `TestFullTrouble` were not run with this sender, so some of them may now miss, or no longer miss.
The manual says which of its figures are new.
