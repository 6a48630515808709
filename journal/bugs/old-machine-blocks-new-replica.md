# A replaced machine that booted again kept its replacement from joining

**Found by** a tester, which was a model. The new replica was not admitted until the old process was stopped.

**Cause.** Both spoke as one slot, and each change between them restarted the three ticks that an admission waits for.

**Fix.** Only the process at the slot's address can repeat a replica's run. While one does, others of that slot are ignored, and after three seconds that is logged.

**Test.** `TestOldMachineDoesNotBlockItsReplacement`. **Cost.** A replica that restarts within 600 ms of a power cut is heard one heartbeat later.
