# With one replica down, one slow clock revived expired tokens

**Found** by a tester (a model). With one replica of three down and the leader's clock ten days slow, an expired token paid, and a new one was issued already expired.

**Cause.** The majority's time was the highest that a majority had reached, which of two is the slower. The slow machine so had two of the three votes in the median. The same figure made
the outpost's clock run 5% slow, and raised the `clock` alarm.

**Fix.** Wall clocks count against the outpost's clock only if a majority of all replicas is on one side of it. Otherwise the outpost's clock stands. With every replica heard, that is the median as before.

**Test.** `TestOneSlowClockOfTwoMovesNothing` failed before.

**Cost.** None.
