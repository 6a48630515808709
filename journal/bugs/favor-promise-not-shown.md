# `contacts load --favor` missed a promise

**Found** by a tester (a model). The load said "It makes no promise", and Mars then promised 66 minutes ahead under a limit of 30.

**Cause.** `LongestPromise` stepped from one closing of the quickest route to the next. A detour that never closes ended the search, though a later pass was quicker again.

**Fix.** It now steps to every moment at which any best route can change: a contact ends, a wait runs out, or a way that waits draws level with one that doesn't.
Trying a notice before each contact's end, as the report proposed, is not enough. In a short gap the detour is quicker at first, and the promise falls due only when waiting for the next pass overtakes it.

**Test.** `TestTheLongestPromiseBoundsEveryPromiseOfRandomPlans` compares it with a search of every minute. It failed before, and also passed once with 3,000 plans.

**Cost.** On the reference network the search takes 0.12 s for 4,000 contacts and 1 s for 50,000, against 4 and 60 ms before (one run each, on a busy host). It runs at a load and a preview.
