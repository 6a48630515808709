# A refund whose amount was null refunded everything

A tester, a model, sent `"amount_minor": null`, which is how JavaScript writes NaN. The whole payment was refunded. A capture had the same code, and a bank's `deposit_limit_minor` of null read as not given.

**Cause.** The strict reader of amounts let null through, as protobuf's JSON mapping does, and an amount that is not set means all.

**Fix.** The exception is deleted: every amount is plain digits, or is left out. Refusing null only where unset means all would have needed a list of fields.

**Test.** `rpc.TestANullAmountIsRefused`. The model in `rpc.TestRequestsAreReadAsProtojsonReadsThem` had the same exception, and has lost it. Both fail without the fix.

**Cost.** A generated client that writes null for fields that are not set must leave amounts out. The changelog says so.
