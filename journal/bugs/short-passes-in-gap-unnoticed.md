# Short passes in a planned gap went unnoticed

**Found by** a tester (a model). It has the cause, the fix and the tests of [one-way-pass-in-gap-never-learned](one-way-pass-in-gap-never-learned.md).
