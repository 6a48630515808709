# With one-way passes, a leader that was cut off kept the lead

**Found by** a tester (a model), in a fix of the same day, which was undone. [That bug's account](dark-link-names-well-replica-sick.md) has the cause and the test.
