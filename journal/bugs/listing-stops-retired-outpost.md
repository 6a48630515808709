# Under `up`, `outpost list` stopped a retired outpost

**Found by** a model that led the fixes.

**Cause.** The replicas were stopped by whichever command first copied the retirement into the admin folder.

**Fix.** Only `outpost retire` stops them, even if the folder has the retirement already.

**Test.** `cli.TestOnlyRetireStopsARetiredOutpost` failed before.

**Cost.** None.
