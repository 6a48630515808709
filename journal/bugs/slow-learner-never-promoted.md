# A learner that was over 100 ms behind never became a voter

**Found by** a tester, which was a model. With fsyncs of 150 ms and a steady load, a rebuilt replica stayed a learner, and gave no reason.

**Cause.** It had to have all that was committed 50 ms before.

**Fix.** It catches up in rounds, each to the commit index at the round's start. It is promoted after a round of under a second, or one that was not much shorter than the last. No fixed time can keep it out, and a third voter that lags never
slows the other two. Its status says what it waits for. A hand-over had the same test for its best successor only, and now chooses among those that pass.

**Test.** `TestLearnerThatKeepsPaceIsPromoted`. **Cost.** A replica may show as a follower while it is a second or more behind.
