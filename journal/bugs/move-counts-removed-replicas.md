# `outpost move` wanted addresses for removed replicas, and lacked `--revoke`

A tester, a model, found both by reading, and another model showed the first on real processes. Mars had gained a fourth replica and lost its first. A move with three `--replica` flags was told to give four.
With `--keep-tokens`, the move's output named `--revoke`, which only `backup restore` had.

**Cause.** The check counted the file's slots, among which a removed replica stays.

**Fix.** As many flags as there are replicas now go to those replicas, which keep their numbers. `--revoke` is passed on to the restore, and is checked before anything changes.

**Test.** `cli.TestAMoveNeedsNoAddressesForARemovedReplica` fails without the fix. On real processes such a move ended with a final payment, a token named by `--revoke` was refused, and another was kept. `cli.TestAMoveThatKeepsTokensEndsThoseThatItNames` fails if the flag is not passed on.

**Cost.** None.
