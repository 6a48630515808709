# A replica with an empty disk raised `clock`

**Found** by a tester (a model). It advised `clock accept`, and said that payments bore the genesis's date, with every clock right.

**Cause.** Any replica whose own clock was not set took the outpost's for unset.

**Fix.** Only a leader raises that form of the alarm, since only it knows that no reading was ever committed.

**Test.** `TestAReplicaWithAnEmptyDiskRaisesNoClockAlarm` failed before.

**Cost.** None.
