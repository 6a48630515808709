# A keyed IssueToken at a starting replica revived a token that a restore had ended

**Found by** a tester, a model. It restarted a restored outpost, and repeated a keyed `IssueToken` every 20 ms. The key gave the token from before the restore, whose old secret then paid. 3c9c54b does the same.

**Cause.** `IssueToken` read the outpost's life and the time, and made the id, before it waited for the log. During the replay, the life is the one from before the restore.
A link made then would be born ended, and after a long power cut any token would expire early. `LoadContacts` and `PreviewContacts` read the clock as early, for a plan's relative times.

**Fix.** The leader makes the token from the ledger that a majority's read has given it. A contact plan that arrives during a start waits for the log before it reads the clock.

**Tests.** `service.TestATokenIsMadeOnlyOnceTheLogIsApplied` and `TestAContactPlanStartsByTheClockOfTheWholeLog` failed before. The tester's script holds, with one replica and with three.

**Cost.** One more read for each `IssueToken`.
