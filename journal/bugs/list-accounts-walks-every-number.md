# Listing four accounts took seconds

A tester, a model, saw calls hang for 37 s in a recorded storm. After a restore, automatic numbers begin at a random place among 67 million. Each listing then took 2 to 3 s, and a refund waited 12 s behind eight abandoned ones.

**Cause.** The walk asked for every number up to the highest.

**Fix.** It skips each region of 4,096 numbers that has no account. A first form kept a map entry for each region of scattered accounts, and failed the test of their memory. It is now a bit.

**Test.** `table.TestOnlyRegionsWithAccountsNeedBeWalked` checks which regions are skipped. Only the tester's script times a listing, and it now holds. The fix takes at most a few KiB for each outpost.

**Left alone.** A walk still doesn't notice that its caller has gone, and the wait for a scan's slot has no limit of its own.
