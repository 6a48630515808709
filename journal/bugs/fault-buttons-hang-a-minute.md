# A fault button hung for a minute if its replica had just been paused

**Found by** a model that tested the console as staff.

**How it showed.** A press within 2 s of pausing the page's own leader showed "Working…" for 60 s, and the other buttons did nothing meanwhile.

**Cause.** A fault may rightly take long, so the page waited for that replica even after it had stopped answering for its status.

**Fix.** The page goes on to the next replica once this one misses a round of status that another answers.

**Test.** `console.TestAFaultButtonDoesNotWaitForAReplicaThatHasStoppedAnswering` failed before. The script holds.

**Cost.** None.
