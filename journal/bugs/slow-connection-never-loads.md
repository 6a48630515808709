# Over a slow connection the page never loaded

**Found by** a model that tested the console as a holder.

**How it showed.** With a round trip of 2 s and every replica healthy, the page said only that the outpost did not answer.

**Cause.** Every call for the status was given up after 1.5 s, a limit that was meant for one paused replica among others that answer. A reload whose
files took over 20 s also signed the holder out.

**Fix.** The 1.5 s run from the first answer, and a late call is left to finish, so that its connection is there for the next round. The page measures
the round trip, and its limits for a call and for greying grow by four of them. The time that a tab was away ends when the next page starts to load.

**Tests.** `console.TestASlowConnectionShowsTheAccount` and `TestASlowReloadStaysSignedIn`.

**Cost.** While no replica answers, a round of status waits up to 30 s. The page is greyed meanwhile, as before.
