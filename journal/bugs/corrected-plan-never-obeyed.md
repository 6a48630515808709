# A corrected plan was never obeyed

**Found by** a tester (a model). After one plan had been wrong about a gap, the right plan's 100 kbit/s were ignored, and the link was offered 1,622.

**Cause.** The verdict outlived its plan. It ended only after a dark gap and a lit pass, which a plan with no gaps never has.

**Fix.** Verdicts on gaps and on rates end when the plan's version changes.

**Test.** `TestAVerdictOnAPlanEndsWithThatPlan` in `link`, which failed before.

**Cost.** A new plan with the same mistake has to be found out again, which takes a light time and a minute for a gap.
