# After a blackout, a move didn't wait for payments in space at all

**Found by** a tester, a model, on real processes. [move-takes-running-outpost](move-takes-running-outpost.md) has the account. Its test has this case, as "destroyed just after an outage".
