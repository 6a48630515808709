# A feed that started at a time in a blackout gave no released payment

**Found by** a tester, a model, on real processes. A till started `--follow --since` in the dark. It got plain payments, but two released ones came only after the links returned.

**Cause.** The cursor's counts of final entries began at all that was held before `since`, pending entries included. The feed took that for a cursor from an outpost that is further on, and gave no releases until finality caught up.

**Fix.** Those counts begin no higher than the final history. A dated credit belongs to the time of its release, so the feed leaves out those that were released before `since`.
Loosening the guard was the first idea. A credit that was pending at the start would then have come at its release, and never as final. The feed of all accounts holds back no dated credit, so it keeps its start and doesn't read a backlog twice.

**Test.** `query.TestAFeedThatStartsInABlackoutGivesTheReleasesAfterItsStart`. The tester's script holds.

**Cost.** The feed passes over the account's earlier pending entries as they become final. A cursor that the fifth release made in the dark still gets its releases only when the blackout ends.
