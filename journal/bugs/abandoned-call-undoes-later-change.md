# An operator's finished command ran again, and undid later ones

**Found** by a tester (a model). A follower was paused with a request in its socket. The client repeated the call at the leader, and the operator made another change. When the
follower resumed it passed the old request on: a lead went back, a contact plan was cleared, a cancelled conjunction returned.

**Cause.** These commands had no key, on the theory that repeating one is harmless. It is, only if nothing came between.

**Fix.** The six calls take a key, which the Go client fills in, and so the command line. In format 4 the ledger records it with a hash of the request, and with whether it was turned down.

Demanding a key would have been the simplest rule, but would have stopped every program that was written to the released manual. So a call with no key is recorded by its fields.
Its repeat is carried out if the setting is still as it left it, and is otherwise rejected with the advice to give a key. A late attempt undoes nothing either way.
A check of the caller's context before forwarding only narrows the race, and was not built.

A follower used to fill in a contact plan's default start before it forwarded the request, which would have given each attempt other fields. The leader now does.

**Tests.** `TestALateAttemptUndoesNoLaterChange`, `TestACommandsKeyHasOneAnswer` and `TestAClockIsAcceptedOnce` fail with the record switched off, as does
`TestAnAttemptThatArrivesLateChangesNothing`, which goes through the Go client.

**Cost.** A program with no keys that returns to an earlier setting, such as a lead of 0 for the second time, must now give one. An `AcceptClock` with no key can't be told from a new one,
and is carried out. Until every replica of an outpost is upgraded, keys are ignored.
