# A new outpost took its first payments under an older format's rules

**Found** by a tester (a model) whose record of requests had a `key_reused` with no `first_answer`, in 2 of 17 runs.

**Cause.** A ledger begins in format 1, and only a step raised the format, once every replica had been heard. Payments could come before that step.

**Fix.** An outpost that has never committed a step has no release to stay with. Its first commands, payments too, are written in the newest format that the replicas heard so far
all read. Those are a majority, since a leader has no clock reading before that. The emulator's loop that retried a contact plan until the format rose is gone.

Holding payments until every replica was heard would have kept an outpost with one dead machine from starting at all.

**Test.** `TestANewOutpostsFirstPaymentHasTheNewestFormat`, which pays the moment that there is a leader, failed before.

**Cost.** A replica that first starts after the others, with an older release, exits and asks for an upgrade.
