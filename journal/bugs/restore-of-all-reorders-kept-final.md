# A restore of every outpost took back a final payment that every backup had

A tester, a model, showed this on real processes. It came with [the fix that kept a lead from spreading](restore-spreads-a-lead.md), which was never released, and has been undone.
That bug's marked test fails if the floor is lowered again.
