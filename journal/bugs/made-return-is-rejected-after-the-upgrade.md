# A return that the last release had made was rejected after the upgrade

**Found by:** a model that tested [the new rules for returns](../returns-and-rejections.md) on real processes. It made the fix and wrote this.

**How it showed.** 46dfa334 refused a return with no `RtrId` that gave its payment's id, and later made it when it came by reference. After the upgrade its repeat got `RJCT`. The bank gave it an `RtrId`, and the money went back twice.

**Cause.** That release had two keys for such a return. The new code took the first that had any answer.

**Fix.** A refusal counts only if the former key has not made the return.

**Test.** `clearing.TestAReturnThatTheLastReleaseMadeOutranksItsRefusal`.

**Cost.** One more look-up for the repeat of such a refusal.
