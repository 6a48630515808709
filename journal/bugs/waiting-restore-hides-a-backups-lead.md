# The warning about a waiting restore hid that the backup had more

**Found by** a tester, a model, in [the fix before](waiting-restore-holds-a-lost-peers-payments.md). The waiting restore had one more of Earth's entries, and the backup 25 more of Mars's. Only the first was said, and keeping the waiting data lost the 25.

**Cause.** The warnings took the place of the line that counts the outpost's own entries.

**Fix.** That line is always given, and the runbook says what each choice loses. The two copies can't be merged, so [the wrong choice still loses payments](stale-survivor-beats-newer-backup.md).

**Test.** The last line of `cli.TestAWaitingRestoreThatHasAPeersPaymentsGoesFurtherThanABackup` failed before. The tester's script holds. No tester has tried this change.

**Cost.** None.
