# A restore that the last release closed sent a cover to outposts that couldn't read one

A tester, a model, showed this on real processes, in a joint restore during an upgrade. Mars made its tail again behind a cover, and finality stopped at the others until they were upgraded.

**Cause.** Only the closer waited for format 4, and a closer of the last release sees no tails.

**Fix.** An outpost doesn't accept a closing that opens it and overlooks its tail. It bids itself, and then waits for the upgrade as any closer of this release does.

**Test.** `closing.TestTheLeadersNextMove`, "it outbids a closer that has overlooked its tail".

**Cost.** Every restore with a tail to make again now waits for format 4 everywhere, as the manual says. Without that, the others would call the remade payments' old ids lost.
