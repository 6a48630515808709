# After a restore that lost keys, honest requests get `possible_duplicate`

**Found by** models that tested restores and [holds](../checks-of-holds-and-banks.md). The manual had it as a limit.

**How it showed.** A hold's release lost its key. Releasing any older hold between the same accounts then got `possible_duplicate`. So does next month's rent, if this month's lost its key.

**Cause.** A guard knows a request only by its entry's fields. It leaves the hold out, since a restore may have given that another id.

**Fix, for holds.** A hold ends once. So from format 6 a capture or release is no duplicate if its hold is open. A request that names an ended hold, or none that exists, is guarded as before.
Refunds stay guarded: a refund can outlive its payment, which may then be sent again under a new id.

**Test.** `holding.TestTheEndOfAnOpenHoldIsNoDuplicateHoweverOldTheHold` failed without the fix.

**Cost.** One more look-up of the hold, for a request that matches a guard.

## Why payments can't be fixed

Let a payment be sent with the key A in one world, and with B in another. Its entry reaches a peer, and every copy of its key is lost. The two worlds now have the same bits.
The request with B arrives. It must be paid in the first world, and must not be in the second. So the outpost can only ask, and `verify` can't tell an allowed repeat from a double either.

| Way round | Why not |
|---|---|
| Send keys to peers | It takes [five times the bytes](../lost-keys.md) on the links. A hash of two bytes would spare all but one new key in 65,536, but is a new format of entries on the catch-up's path. Not tried |
| Pass a UUID whose own time is after the restore | It trusts the client's clock, and a clock that is ahead would pay twice |

`keying.TestKnownIssueANewPaymentLooksLikeOneThatLostItsKey` is expected to fail.

It was listed as a limit for a while. A model that checked that list put it back among the open bugs, since the first way round above would end it.
