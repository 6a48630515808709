# A restore could turn the rule of two people off

A model found this by reading, and another showed it in the simulator and fixed it. The rule was on in the copy, was turned off, and was turned on again in a blackout. The restore took "off" from the other outposts.

**Cause.** The closing took the highest count of switches, as if nothing could have followed it.

**Fix.** From format 8 on, a copy that has the rule keeps it, and the count goes up by one.

**Cost.** If the rule really was off, two people must turn it off again.

**Test.** `sim.TestARestoreNeverTurnsTheRuleOff`.
