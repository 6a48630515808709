# A new bank's return was settled with the former bank's

**Found by:** a model that tested [the new rules for returns](../returns-and-rejections.md) on real processes. It made the fix and wrote this.

**How it showed.** A bank returned March's rent by its reference, as `rt-1`. The account went to another bank, which returned April's as its own `rt-1`. That got `ACSC`, and no money moved.

**Cause.** Two fixes of one session crossed. The ledger now gives a bank `key_reused` for a former bank's key, but a repeated return is answered from a look-up, and never reaches the ledger.

**Fix.** `LookUpKeys` marks such a key `inherited`, and the return gets `RJCT` with `AM05`. A return with no `RtrId` still replays, since its key names the payment.

**Test.** `service.TestANewBanksReturnIsNotSettledByTheOldOnes`.

**Cost.** One more field in the API. A sheet doesn't read it: a new bank that uses the former's run name for the very same rows is told when that run paid them, and that new payments need a new name.
