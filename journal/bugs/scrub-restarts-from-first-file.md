# A replica that was restarted often never scrubbed its later files

**Found by** a model that read the code, as a lead. It takes more history than a pass reads between two restarts, 180 GB for each day, so it was not run on real processes.

**Cause.** Every start began the pass at the first file.

**Fix.** The first pass begins at a file chosen by the listed files' checksums, which change whenever any of them grows. A random choice would do as well, but a seed of the simulator must repeat.

**Not built.** Saving the place would give each file its turn for certain. It needs a file and a write, and chance is enough here.

**Test.** `disk.TestScrubsThatAreEachCutShortStillReachEveryFile` failed before.

**Cost.** None.
