# A restore creates money for a credit that was spent and then lost

A limit, which the manual states. **Found by** the models that wrote [covers](known-n12-j2-spent-advice.md). Another showed it again on real processes: Mars spent an advised credit of 500.00, and Earth and Luna were restored without their vaults. A cover brought in 500.00.
With the vaults there was no cover.

**Cause.** Every copy of the credit is gone: the disks and the vault of its payer's outpost, and those of the other outpost that held it. Its spending is not.

**Why no fix exists.** An advice has only each account's total, so nothing that survives says who paid. The restore can't debit the payer, and has three choices.

| Choice | It breaks |
|---|---|
| Drop the spending | An outpost that keeps its disks loses no acknowledged payment |
| Keep it, with no cover | No balance goes negative |
| Cover it | None of the core promises. The alarm `covered` lasts until the money is withdrawn again |

Refusing the restore would stop finality everywhere until an operator chose among the same three. It does refuse to give a vault up, unless it is told to.

The other way is to spend no credit before its entry has arrived, which ends advices and costs Mars hours after each blackout. Even so, the payee's outpost can be lost with the payer's, after its spending has reached a third outpost that lacks the credit.
Only waiting until every outpost holds a credit ends that. That is the round trip that the design rules out.

**Test.** `sim.TestLimitRestoresCreateMoneyForASpentCredit`, which asserts the limit.
