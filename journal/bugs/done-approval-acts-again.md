# An approval that was done could act again

A model found this as a tester, on real processes, and another model fixed it. An approved message had a return that matched nothing. When such a credit came, its sender alone sent it back, and nobody could decline the request.

**Cause.** An approval trusted each row's key to act once. A row that is invalid or put off doesn't use its key.

**Fix.** Before a call of many rows gives its answer, a command uses its approval up. A call that was cut off has given no answer, so its repeat still finishes it. Declining a request that has acted ends that too, and still says that it has acted. Both need format 8.

**Cost.** One more command for each approved call of many rows, and one read barrier for a named operator's.

**Tests.** `service.TestADoneApprovalServesNoRowThatItLeftUndone` and `oversight.TestDecliningARequestThatHasActedStopsTheRest`.
