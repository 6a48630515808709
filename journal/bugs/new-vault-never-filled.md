# After a removal, a slow new vault never got a snapshot

A tester, a model, found it on real processes. [A list's index was used as a slot](full-disk-stops-wrong-replica.md) has the cause, the fix and the test.
