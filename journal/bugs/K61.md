# A fresh seed of the lopsided networks failed

**Found by** a model, in the last release's check. The series that was reported as passing began at another seed. [K55](K55.md) has the causes and the fix.
`sim.TestALongRingWithAWrongContactPlanConverges` runs that seed in CI, with the same limit.
