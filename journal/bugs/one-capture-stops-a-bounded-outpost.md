# One capture stopped a bounded outpost (Q40)

A model wrote this. It was a known issue, and **found** on real processes by a tester, a model: a capture for an account that was opened after its outpost's restore closed every replica while both stores were away.

**Cause.** To tell whether the payee has a lost account's number, the apply loop turned two stamps into numbers: the opening's and the hold's. Each read an old segment.

**Fix.** The first guess was another verdict, but a closed account's money is forwarded in a step, which has none. Neither read is needed. A cut's floor says by stamp which incarnation an opening has. A capture names its hold's number. For a closure, the outpost keeps the stamp of its last entry that each closing needs. This is from format 8, since an opening that had arrived behind a gap was counted differently.

**Tests.** `sim.TestACaptureForAnAccountOpenedAfterARestoreReadsNoColdFile`, which was marked as a known issue, and `sim.TestAnOldClosureForwardsToAnAccountOpenedAfterARestoreWithNoColdFile`.

**Cost.** One stamp in the state for each restore. [Some reads are left](../commands-read-no-cold-files.md#what-is-left).
