# If the new disks failed before a move's new vault had a snapshot, the same command lost what the old vault had

**Found by** a tester, a model, on real processes. [repeated-move-forgets-old-vault](repeated-move-forgets-old-vault.md) has the cause and the fix, and its test is this case.
