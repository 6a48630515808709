# A replica that fell 3 s behind ended streams

**Found by** CI on a very busy machine, before any release had it. In `flood.TestMoreMemoryHoldsMoreFeeds` the replica turned away about 1,200 feeds that it had room for.

**Cause.** [The new bound on a wait behind other scans](slow-waits-on-busy-cores.md) also applied to each page of a stream. A gateway that opens thousands of feeds has their first pages in line at once, and those still there after 3 s got `overloaded`.
A model repeated it by pausing the replica for 3.2 s, three times, during that test. With the fix, the test passes with the same pauses.

**Fix.** A stream waits for its turn until its caller leaves, as it did before the bound. Its caller would only open it again, which is more work. Other reads keep the bound.

**Test.** `service.TestAStreamOutwaitsOtherScans` fails without the fix.

**Cost.** On a starved replica a stream's page can be late by more than 3 s.
