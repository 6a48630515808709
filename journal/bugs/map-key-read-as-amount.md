# A contact plan's node was read as an amount

A tester, a model, found that `"map": {"ursa_minor": "earth"}` was refused as a bad amount.

**Cause.** `checkAmounts` took every name that ends in `_minor` for an amount, and a map's keys are names in JSON.

**Fix.** It skips the value of any field that the request's descriptor calls a map. Requests have only this one.

**Test.** `rpc.TestAMapsKeyIsNoAmount`, which fails without the fix. It costs one look-up for each name, and `Pay` and `PayBatch` don't take this path.
