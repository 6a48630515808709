# Open bugs that have no test yet

Testers, all models, found these. There was no time to try a fix, unless a row says otherwise. The README has the bugs that do have a marked test.

| Bug | What is known |
|---|---|
| `newcomer-misses-neighbours-move` | Sites go only to neighbours that have been heard, and the newcomer reports to the old site |
| `sim.TestRandomJoinsAndLeavesWithRestores`, fresh seeds 7283 and 7297 | Both fail on e175e0c4 too, and neither was traced. In the first a retired outpost halts as superseded. In the second the alarms missed covers, and now dated releases never come |
| `leaver-never-learns-it-retired` | Seen in six runs of nine, when an outpost was retired just after its restore or move |
| K12 | Automatic numbers after a restore are still drawn at random |
| K19 | A balance by date is refused if a cover is dated after its spending |

K1, K8, K16, K17 and `remade-last-entry-drops-cover` have marked tests, but have had no new attempt at a fix. The last needs a tail to stop at a leaver's last entry, as it does at `releasesAhead`.

## The recorded checks

On e175e0c4, 28 storms checked 1.4 million calls, with 54 restores and 10 installed snapshots. On the fixed code, at commits from a83b0a7b to f8090099, 26 more ran.
None forked, paid twice, overdrew, or lost more than a restore may. Of those 26, eight passed, four showed only known bugs, and seven failed for the harness or for rules that format 6 has outdated.

**The other seven had waits that ended 2 to 7 s after a poll had the news.** The cause was [a lack of CPU](slow-waits-on-busy-cores.md).
Nobody has reviewed the seven changes to the recorder's rules.
