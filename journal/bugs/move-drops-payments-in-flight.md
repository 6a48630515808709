# A move closed the links while acknowledged payments were still in space

**Found by** a tester, a model. [move-takes-running-outpost](move-takes-running-outpost.md) has the same cause, and the account of both.
