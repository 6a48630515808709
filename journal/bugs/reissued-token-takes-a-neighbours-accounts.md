# After a restore, one bank's new token took its neighbour's accounts away

A model found this as a tester, on real processes, and another model fixed it. The copy was older than a split. Giving `north` its token again wrote `mars/other has 150-199`, which were `south`'s.

**Cause.** The ledger gave away the rest of each overlapped bank in the banks' part, which was older than the stream.

**Fix.** [A bank is its name](../bank-is-its-name.md). Only the stream says who loses what. That changes a command's effect, so it needs format 8, and a handover is refused until then.

**Tests.** `positions.TestTheStreamFollowsEveryChangeOfTheBanks` and `positions.TestACharterTakesOnlyWhatTheStreamSays`.
