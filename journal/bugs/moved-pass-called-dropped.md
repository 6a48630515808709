# A pass that had moved was called dropped

**Found by** a model that tested the fixes to plans.

**How it showed.** Tomorrow's pass of an hour was moved by 90 minutes. The load said that it dropped the pass, and exited with 1.

**Cause.** A pass counted as kept only if a new one overlapped it.

**Fix.** It also counts as kept if a new pass lies wholly within half of the shorter gap beside it.

**Wrong guess.** Any new pass between its neighbours seemed to do. The first pass of next week's plan would then stand in for the last of this week's, which is the loss that the question is there to catch.

**Test.** `contacts.TestAPassThatHasMovedIsNotDropped` failed before. The script holds.

**Cost.** None in time. A pass that moves further, or a link's only pass, is still listed, since the plan can't tell that from dropping one and adding another.
