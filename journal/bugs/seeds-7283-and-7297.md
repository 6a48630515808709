# Two fresh seeds of the random joins and leaves with restores failed

**Found by** a model that ran fresh seeds of `sim.TestRandomJoinsAndLeavesWithRestores`. Another traced them on e175e0c4. Each had a cause that was fixed for another find.

| Seed | What happened | Ended by |
|---|---|---|
| 7283 | Both members were restored beside an outpost that had just retired. They took its word that it had, closed its link, and dropped 42 entries that only it held. It halted on hearing of that closing | [A restored outpost keeps the link of a leaver that still answers](restore-waits-for-retired-outpost.md) |
| 7297 | A newcomer hosted four covers and then retired, which ended their alarm | [A leaver hands its covers over](retire-drops-covered-alarm.md) |

An earlier note said that dated releases never came under seed 7297. That did not show at f8090099, d1dbe58a, a5a3ffb3 or 9b13d523.

**Test.** `sim.TestJoinsAndLeavesWithRestoresThatOnceFailed` keeps both seeds. A change of timing gives a seed other faults, so the scripted tests of those two bugs are what guard the causes.
