# Undoing many lost changes to one account was slow

**Found by** a tester, a model, by reading. Another model repeated it on the ledger alone, and not on real processes.

**How it showed.** An account had 200,000 payments, and a restore then dropped its renames. Undoing one took 0.16 s, undoing 100 took 11 s, and undoing 1,000 took 99 s. Each is one run on a shared machine.

**Cause.** For each lost rename, limit, freeze or closing, `Manager.Rewind` searched the account's entries for the last one that is kept. That can read them all.

**Fix.** It searches once for each account and kind of setting. A repeat could only find the same entry, so no answer or digest changes.

**Test.** `managing.TestARewindSearchesAnAccountOnceForAllItsLostNames` failed before. Undoing 1,000 renames now takes 0.1 s.

**Cost.** None. One search can still read all of an account's entries.
