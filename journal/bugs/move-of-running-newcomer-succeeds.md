# A move of a running newcomer exited 0, and moved nothing

**Found by** a tester, a model, on real processes.

**Cause.** The command took an outpost to have been moved by an earlier run if it had a site with an edition, and `--beside` as a neighbour. Every newcomer has both.

**Fix.** It has been moved only if its links, addresses and vault are those that the command would give it. Otherwise a running outpost is refused.

**Test.** The script `outposts.txtar`.

**Cost.** None.
