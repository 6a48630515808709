# One hold kept all later details on a bounded disk

A model wrote this. **Found by** a tester, a model. One hold with a reference and a year to run, captured at once, left 360 MiB under a bound of 192.

**Cause.** A capture copies its hold's details in the apply loop, so every file from the hold's on stayed hot until the hold would have expired.

**Fix.** From format 8 the leader sends the details as a verdict, and every full file is cold. Putting them in the capture's own fields would have changed its key's fingerprint. `KeepLocal` stays, since an outpost that is still in format 7 needs it.

**Test.** `sim.TestAnOpenHoldKeepsNoDetailsHotAndItsCaptureCarriesThem`.

**Cost.** The leader reads a captured hold and its details once more, and the log has them once more.
