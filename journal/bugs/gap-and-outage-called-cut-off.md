# A gap at one outpost and an outage at another were shown as being cut off

**Found by** a model that tested the console as staff.

**How it showed.** With Mars in a gap and Ceres dark, Earth's page said only "earth is cut off".

**Cause and fix.** See [overrun-conjunction-looks-planned.md](overrun-conjunction-looks-planned.md). The page counted every silent outpost, planned or
not. An outpost is now cut off only if all the others are dark.

**Test.** `console.TestAGapIsNoTroubleAndHidesNone`.
