# A second restore rewrote the report of the first

A model that tested the operator's tools found this. After a restore from peers, the first restore had the second's date and lost keys, and `verify` listed ordinary payments as possible duplicates.

It has the cause and the fix of [the remade ids](known-n13-j6-new-ids.md): a closing didn't carry what its restore had lost and remade. `sim.TestALaterRestoreReportsWhatAnEarlierOneLost` shows it, from an older backup.
