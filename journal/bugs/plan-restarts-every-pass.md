# A contact plan that needed more than one pass never arrived

**Found by** a tester (a model). A plan of 17,520 contacts had not reached Mars after 15 passes.

**Cause.** A sender's place in the plan was part of the live lane, which is cleared at each gap and by each new leader. It began again at the first chunk.

**Fix.** The place outlasts gaps, and a new sender begins at a random chunk.

**Test.** `TestAPlanCrossesInSeveralPassesUnderAnyLeaders`. In the script the plan arrives in two passes.

**Cost.** None.
