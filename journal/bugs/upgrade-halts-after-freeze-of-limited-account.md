# An upgrade halted an outpost after the freeze of an account with a daily limit

**Found by** a model that tested upgrades on real processes, in a run that happened to cross midnight. An upgraded replica replayed the log to another digest
than release e175e0c4 had, and rebuilt itself again and again. With one replica, or with all three upgraded, the outpost halted, since its vault had the old digests.

**Cause.** A regression of 85e7e73f. In the release, an own freeze had a case of its own in `Manager.Book`, and so never reached the daily limit's case.
That commit moved the case's work above the switch. A freeze then began a new day for the limit, which changes no answer but does change the hash.
No stored log had a freeze on a later day than the account's last entry.

**Fix.** A freeze has its own case again, in every format. Format 6's stored data opens unchanged.

**Test.** `managing.TestALimitedAccountsNewDayHasTheDigestOfFormat5` holds the digests that the release's own code gave. It failed at the first freeze without the fix.

**Cost.** None.
