# `status` let a machine from before a restore speak for its outpost

**Found by** a model that tested the operator's tools.

**How it showed.** A serving outpost was shown with no leader and no majority, and with the old machine's figures.

**Cause.** Answers were ranked by their term first. Terms from before a restore are another group's, and may be higher.

**Fix.** A replica that has a majority outranks any that has none.

**Test.** `cli.TestAnOldMachineDoesNotSpeakForAServingOutpost`.

**Cost.** None.
