# Retiring an outpost ended its `covered` alarm for good

**Found** by a tester (a model), on real processes. Luna made a cover of 500.00, and was retired. No outpost had the alarm after that, and the created money stayed.

**Cause.** Each outpost counted only the covers and settlements of its own stream, and leaving took no notice of them.

**Fix.** A leaver's last entry states what it still owes. The outpost that got its money adds that sum to its own alarm, and a withdrawal there settles it. If that outpost leaves too, it hands the rest on.
The heir counts every settlement beyond its own covers, whenever it was made. So the sum doesn't depend on whether a restore brings back the leaver's entry or the withdrawal first.

Refusing to leave while anything is owed was not enough. A restore can make a cover after the accounts are closed, when nothing can be withdrawn.

**Test.** `restoring.TestALeaversHeirTakesOverItsUnsettledCovers` failed before.

**Cost.** The last entry has a new form, so a leaver that owes something finishes only once every outpost is in format 6. An outpost that left under the fifth release handed nothing over. `meridian verify` still lists its covers.
