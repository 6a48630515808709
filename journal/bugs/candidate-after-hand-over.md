# A hand-over left its successor a candidate for good

A tester, which was a model, showed this with a successor that could not send for a moment. [candidate-never-follows-again.md](candidate-never-follows-again.md) has the cause, the fix and the test.
