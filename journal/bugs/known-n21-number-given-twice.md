# Once the highest number was taken, a lost account's number was given out again

**Found** in the manual, which admitted it, and shown on real processes by a tester (a model).

**Cause.** With the highest number in use, numbering fills gaps from the lowest, and a restore's jump had no effect on that.

**Fix.** After a restore, numbering [goes on from a drawn place](number-reused-after-total-loss.md) above ten million, whatever the highest number is. That also keeps clear of every
number below ten million that was chosen by hand. A higher one that was lost is known to nobody, and is met only by chance.

**Test.** `TestANumberIsNotGivenAgainOnceTheHighestIsTaken` failed before.

**Cost.** That fix's.
