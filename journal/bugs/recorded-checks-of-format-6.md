# The recorded checks of format 6

On e175e0c4, 28 storms checked 1.4 million calls, with 54 restores and 10 installed snapshots. On the fixed code, at commits from a83b0a7b to f8090099, 26 more ran.
None forked, paid twice, overdrew, or lost more than a restore may. Of those 26, eight passed, four showed only known bugs, and seven failed for the harness or for rules that format 6 has outdated.

**The other seven had waits that ended 2 to 7 s after a poll had the news.** The cause was [a lack of CPU](slow-waits-on-busy-cores.md).
A tester has [judged the recorder's excuses](K69.md), and another model [that tester's own](review-of-changed-tests.md#the-recorders-looser-rules).

At 9b13d523, another tester, a model, ran 44 storms with 2.4 million calls and 27 installed snapshots. None forked, paid twice, overdrew, or lost more than a restore may, and no replica passed 450 MiB.
Nineteen passed, ten showed only known bugs, and 15 failed, five of them for slow waits. They found `feed-away-pending-never-final`, `batch-with-cancelled-row-blames-another` and `spendable-before-stamp`.
Six more storms ran at 9f30f102. All failed, which their tester put down to rules that the fixes had outdated, and to replicas that were not yet upgraded.
