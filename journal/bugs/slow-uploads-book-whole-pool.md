# One holder's slow uploads shut out every gateway's batches

**Found by** a tester, a model, in an unreleased fix. After one busy moment, three gzipped uploads on a slow line left no room for any batch: 0 of 9 were paid. Now 50 of 50 are.

The cause, the fix and the tests are in [large-batch-turned-away-for-ever.md](large-batch-turned-away-for-ever.md).
