# A stale witness on another machine, or another user's

A tester, which was a model, lost 20 acknowledged payments in each case. [stale-witness-after-move.md](stale-witness-after-move.md) has the cause, the fix and the tests.
To a replica, another user is another machine, and placements cover both.
