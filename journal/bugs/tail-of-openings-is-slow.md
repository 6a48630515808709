# A tail of many openings is slow to restore

**Open.** A tester, a model, saw it once. Another model repeated it on real processes.

**How it showed.** A leader whose followers were paused took batches of openings with automatic numbers, and the outpost was restored from its disk. It served again after 4.2 s with 20,000 openings, and after 40.6 s with 140,000, all of which were made again. Each is one run on a busy machine.

**Cause.** By reading, `TailState.NoteNumbered` copies its list for each opening. The tester also saw that `tailPlace.next` searches it. No profile was taken.

**Fix.** None was tried, for lack of time. It costs only time.

**Test.** `recovery.TestKnownIssueEachOpeningOfATailCopiesAllEarlierOnes` shows the copying.
