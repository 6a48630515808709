# The console paid again unasked when the first payment was over 500 entries back

The manual admitted it. It has the cause, fix and test of [question-counts-one-of-two](question-counts-one-of-two.md).
