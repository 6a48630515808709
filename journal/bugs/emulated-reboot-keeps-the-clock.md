# `fault reboot` kept a replica's clock

**Found by** a model, by reading. The test below shows it on real processes: an outpost whose machines' clocks were a day off still knew how long it had been down. So rehearsals and storms were kinder than a power cut.

**Cause.** A replica's saved clock runs on with the machine's uptime for as long as the boot is the same. The fault removed only the witness.

**Fix.** The emulated faults count the replica's reboots, and that count is part of its boot's name. Production reads no faults.

**Test.** `lab.TestARebootLosesTheTimeThatAnOutpostWasDown` fails without the fix.

**Cost.** None.
