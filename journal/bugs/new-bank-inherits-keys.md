# A new bank inherited an earlier bank's keys

A tester, a model that had not written the code, found this. A bank whose range began where an earlier one's had could read that bank's payments through its references, and its own keys were refused as reused.

## Cause

A bank's keys are stored under its id, which was its first account number. The look-up of references did not check that the caller may read the entry.

## Fix

In format 6 ids count up from above the last account number, so they differ from every earlier id, even those of banks that the state has forgotten. The look-up leaves out entries whose payer the caller may not read.

A counted id is safe only if a restore brings back banks together with their keys. A last disk's tail did not: its commands get new indexes, so the command that finished a bank no longer matched its draft. In a tail it now finishes the draft that is there.

## Test

`banking.TestANewBankInheritsNoKeys` and `TestABankComesBackFromATail` fail without the fix.

## Cost

A bank that gives up accounts is a new bank, so its openings' keys and its references begin afresh even if its first number stays. Payments' own keys belong to their payers, and stay. A bank from format 5 keeps its id, and any keys that it has inherited.
