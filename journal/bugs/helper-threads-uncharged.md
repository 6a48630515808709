# A statement's work on other threads was charged to no token

**Found by** a model that read how scans are charged.

**Cause.** A scan was charged its own thread's processor time, and a search decodes up to 12 blocks side by side.

**Fix.** A scan hands its searches a caller, through which each job runs and is timed. It is the same one that [ends a search](known-j24-past-balance.md) when nobody waits for it.

**Test.** `service.TestWorkOnHelperThreadsIsChargedOnce`.

**Cost.** Two readings of a thread's clock for each block. A token that pages through statements reaches its share sooner, since all of its work now counts.
