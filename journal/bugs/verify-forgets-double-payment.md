# After a second restore, `verify` no longer listed a double payment

A model that looked for gaps between the tests found this. A second restore from a newer backup made the first seem to have lost no key.

It has the cause and the fix of [the remade ids](known-n13-j6-new-ids.md): a closing didn't carry what its restore had lost and remade. `sim.TestALaterRestoreReportsWhatAnEarlierOneLost` shows it, from a newer backup.
