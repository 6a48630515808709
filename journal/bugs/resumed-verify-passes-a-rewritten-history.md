# `verify --resume` passed a history that had been rewritten

**Found** by a tester (a model). One outpost's history was longer at the first audit, and a restore then replaced the entries that only it had.

**Cause.** The file kept the progress of the shortest history, so that no outpost is replayed from its start, and nothing of the longest.

**Fix.** It also keeps the position and the hash of the longest history that any audit has seen. The next run treats them as it does `--checkpoint`.

**Test.** `cli.TestAResumedAuditNoticesThatTheLongestHistoryWasRewritten`.

**Cost.** A run that asks only outposts which have not got that far exits with 3. A file from the previous release gains the protection with its next run.
