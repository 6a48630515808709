# After the upgrade, a moved replica's old machine voted with the old program

A tester, which was a model, lost 20 acknowledged payments this way. [upgrade-placement-not-kept.md](upgrade-placement-not-kept.md) has the cause, the fix and the tests.
