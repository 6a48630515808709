# After a removal, a leader that was cut off from the vault never gave way

A tester, a model, found it on real processes. [A list's index was used as a slot](full-disk-stops-wrong-replica.md) has the cause, the fix and the test.
