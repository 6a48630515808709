# A bank took the money of an account that an operator had seized

A tester, a model that had not written the code, found this. An operator froze a bank's account and closed it into an escrow account. The bank closed it again, into its own, and got the 5,000.00 that was on its way.

## Cause

A closing did not record who made it. Only the operator's freeze kept the bank out, and forwarding the balance lifted that freeze.

## Fix

There is one rule, in `managing/authority.go` and in [the manual](../../docs/banks.md#who-may-undo-what): a bank undoes nothing that an operator has set. A bank's closings and limits now have the mark that its freezes had, and an unmarked one is an operator's.
The mark is in the entry, so it outlasts a restore from peers.

Going through every change that a bank can make showed two more ways around an operator. A bank could close an account that an operator had limited, which pays out its whole balance.
It could also end the alarm `covered` with a withdrawal that has the settlement's memo, and then deposit the sum again. Both are refused.

## Test

`managing.TestABankUndoesNothingThatAnOperatorHasSet` tries all 1,728 sequences of three changes. `TestARewindBringsBackWhoHasSetWhat` adds restores, and `service.TestEveryRoleAgainstEveryChangeOfAnAccount` the other roles. All fail without the fix.

## Cost

The rule begins once every outpost has reported format 6, since the entries cross links. Closings and limits from before then have no mark, so they count as an operator's even if a bank made them. Guessing the other way would have left existing seizures open.
