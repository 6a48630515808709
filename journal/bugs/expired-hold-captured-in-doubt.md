# An expired hold could be captured while the clock was in doubt

**Found by** a tester, a model, by reading. Another model showed it on real processes. Every outpost was restored over an hour after a hold's expiry, and before `clock accept` its capture was paid.

**Cause.** A capture compared the expiry with the outpost's clock, even when that might be far behind.

**Fix.** From format 6 a new capture then gets `clock_in_doubt`, as a new hold does. Its key stays unused. A hold can still be released, since its expiry would do the same.

**Test.** `holding.TestNoHoldIsCapturedByAClockInDoubt` failed before. The case on real processes holds now.

**Cost.** Nothing is captured until the doubt ends, and a hold may expire meanwhile. Judging by the machines' clocks would spare most captures, but the doubt is that nobody knows which clock is right.
