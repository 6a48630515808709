# After a million sign-ins, no token could be issued

**Found** by a tester (a model). A used link is a revocation with no expiry, and revocations were never forgotten, so the table filled for good.

**Cause.** They were kept in case a wrong clock brought an expired token back.

**Fix.** In format 4 a full table raises a replicated floor, and forgets every record that expired before it, with the marks of their links. No replica's time for tokens is below the floor, so no clock revives one.
The floor is the earlier of the wall time and the outpost's clock, or wall clocks that leapt ten years would end every token for ten years. A restore takes the backup's floor together with the backup's records, which agree.
A revocation of a token that has no record has no known expiry, and stays.

**Test.** `TestUsedLinksAndRevocationsMakeRoomOnceTheyHaveExpired` fails with the floor switched off.

**Cost.** While the table is full, each `IssueToken` goes through all of it.
