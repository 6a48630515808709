# After a restore, a bank can lose its keys for openings

A model found this as a tester of [the new rule for banks](../bank-is-its-name.md), on real processes. It is open.

`ares` opened an account with a balance, and then took over an older bank. The outpost was restored from a backup between the two, without its vault. The retry of the opening opened and funded a second account. The same happens if `ares` gave up some accounts instead.

**Cause.** Keys for openings go by a bank's ID, and a record in the banks' part has no name. `Charter.own` guesses it from whose the accounts are now, which is wrong if the stream is newer than the part. After the merger it picks the older bank's ID, and after giving up accounts it finds none.

**A fix left to try.** Give each record its name, also those of format 7, and let `Plan` go by that. That would also end [a successor's getting the former bank's ID](restore-gives-a-successor-the-old-answers.md). A better guess would only mend the merger, so none was made.

**Test.** `positions.TestKnownIssueARestoreFromBeforeAMergerLosesABanksKeysForOpenings`.
