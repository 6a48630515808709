# After one busy moment, an idle replica went on turning a gRPC gateway's batches away

**Found by** a tester, a model, in an unreleased fix. About half of them got `overloaded`, for as long as the gateway went on. Now none does.

The cause, the fix and the tests are in [large-batch-turned-away-for-ever.md](large-batch-turned-away-for-ever.md).
