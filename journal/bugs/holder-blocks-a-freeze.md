# A holder could stop its own freeze by cancelling its key

A model found this as a tester, and another model fixed it. The holder cancelled `review-1`, and its bank's freeze under that key was refused as `cancelled`.

**Cause.** A holder and its bank share the account's keys, and a cancellation answered every request.

**Fix.** From format 8 on, a freeze passes a cancellation, and keeps its answer in an annex of the key. The key still pays nothing.
Giving freezes keys of their own was rejected: a bank that reused one key for an unfreeze and a freeze would no longer be told.

**Limit.** A holder that pays under the key still gets the freeze `key_reused`, which tells the bank to choose another.

**Test.** `service.TestAHolderCannotCancelItsOwnFreeze`.
