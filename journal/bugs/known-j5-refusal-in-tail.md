# A last disk replayed a refusal that nobody was given

The journal admitted this, and a model that tested restores showed it on real processes. A leader that was cut off wrote a refusal, the other two accepted the retry and then died, and the restored outpost answered the key with `refused`, as a replay.

## Cause

A restore set the tail's entries aside, but left its refusals in the key store, where they looked committed.

## Fix

Each refusal that is recorded after a tail mark carries that mark's number. Once the restore is applied, it is in doubt. A look-up finds no answer, and a retry gets `possible_duplicate` with a message that says why. With `allow_duplicate` it is decided afresh, under the key's successor, and that answer is replayed from then on.

Forgetting such refusals would be simpler, but the refusal may have been given, and a stray retry would then pay unasked. A new reason was considered too. Clients, sheets and the console already handle this one in the way that is needed.

The tail is applied under the format of its own commands, so the new rule can't wait for format 4. The mark has a body instead, and a log with the old mark replays as it did.

## Tests

`sim.TestARefusalInATailIsNotReplayed` failed without the fix, for a payment and for an atomic batch. The script took any error as a failed set-up, so [its copy](known-j5-refusal-in-tail.patch) requires this error, and then one payment with the flag.

The first version called its counter `Marks`, which another field of the small state has as its name in JSON. Snapshots dropped it silently, and seed 20127 of the random restores had replicas diverge. `ledger.TestNoFieldOfTheSmallStateHidesAnother` now guards against that.

## Cost

A refusal that was given, and lay in the tail, needs the flag to be answered again. Finding a key has one more comparison ([costs](costs.md)).
