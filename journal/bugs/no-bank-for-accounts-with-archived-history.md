# On a bounded disk, old accounts could never be given to a bank

A model found this as a tester, on real processes, and another model fixed it. `token issue` failed every time.

**Cause.** A new bank's net deposits are counted from its accounts' first opening. The count failed at its first cold extent, and began again on each try, so past the cache's size it evicted its own start.

**Fix.** The count keeps its place, waits for each extent, and goes on in the next call if its caller gives up. The place is in the leader's memory, so a failover begins again.

**Test.** `sim.TestACountOfDepositsKeepsItsPlaceAcrossMisses` checks the kept place. It uses the new call, so only the tester's script shows the old failure.
