# After a plain restart, a sheet stopped and said that the outpost had been restored

**Found by** a model that checked [the fence of incarnations](restore-forgets-reservations.md), which brought it. At an outpost that had once been restored, 4 of 12 sheets that waited through a restart exited with 3. Nothing was paid wrongly.

**Cause.** The status needs no majority. A replica that was starting gave an old incarnation, and the command kept it.

**Fix.** A command first makes one look-up, which is answered only by a replica that has caught up, and discards the answer. It then asks for the status, so its period is taken from a current clock too.
Every answer that it relies on still comes after the status, so the fence is as strict.

**Test.** `payrun.TestARestartIsNotTakenForARestore` fails without the fix. The checker's script holds.

**Cost.** One more call for each outpost of a sheet. A restart between those two calls can still make a command exit with 3.
