# Sound disks wait for a vouch once their vault has lost its log

**Found by** seed 27011146 of `sim.TestFailingVaults`, after which the storms' operator was made to vouch. A model wrote this. **It is open,** and is Q39 too.

**Cause.** After a cold start only the vault can show that the disks are old copies. A vault that lacks what the disks know it once had may have lost later commands too, so it shows nothing.

**Why it was not fixed.** Serving in that case would let old disks beside an emptied vault give out ids again, which `sim.TestOldDisksServeNothingUntilTheVaultHasAnswered` forbids.
The outpost can't tell the two cases apart from its own disks and vault. Other outposts can't either, for payments made in the dark. No fix was built.

**Test.** `sim.TestKnownIssueSoundDisksWaitForAVouchOnceTheirVaultHasLostItsLog` requires service with no help, and is expected to fail. It then checks that a vouch ends the wait. The storms are as they were.
