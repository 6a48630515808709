# A link from the first release sent everything again, for ever

**Found by** a model, in an upgrade. It was known for a while, with no test.

**How it showed.** With Mars on the first release and Earth on this one, Mars paid 30,000 payments, and all became final. Mars then sent them again in every round trip: 107 kB a wall second with nothing new to send.
Its last news of Earth dated from before Earth's upgrade.

**Cause.** Since the third release a record of measurements follows every report, whatever the far end reads. The first release drops a payload with a record that it doesn't know, so it never got a report.

**Fix.** A far end whose status says that it reads only format 1 gets reports with no records after them, and no chunks of a plan. These records are written anew at each hop, so other outposts don't matter.
A report that has no measurements is relayed without them, and no longer passes for one whose beacons are all missing.

**Test.** `TestAFarEndOfFormat1GetsNoPlanAndNoMeasurements`. In the same run on real processes, Mars now sends 3 kB a wall second, and its news of Earth is fresh.

**Cost.** A contact plan reaches such an outpost only once it is upgraded.
