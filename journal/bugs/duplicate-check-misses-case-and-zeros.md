# The duplicate check missed some changes of case, zeros and spacing

A tester, a model that had not written the code, found this. `Hauptstraße` and `HAUPTSTRASSE`, or `Invoice 0042` and `Invoice 42`, were paid as two payments.

## Cause

The search's digest lowered the case where the comparison folded it. The comparison dropped zeros only from a memo that was all digits, and kept single spaces.

## Fix

Both ends add the digest of the case-folded memo if it differs, so the released digest keeps its meaning. Memos are compared without the leading zeros of each number, and without spaces.
References keep their form, since keys are made from it, and the guide now says so.

## Test

`payrun.TestARetypedMemoIsTheSame` fails without the fix.

## What failed, and what is left

The tester suggested asking for any memo when the row's is not ASCII. That misses the row in ASCII capitals whose earlier payment had the ß, so the replica must fold too.
Zeros went before spaces did, which [left another bug](memo-spacing-paid-twice.md).

## Cost

A replica folds the memo of a payment whose payee and amount match, if it is not ASCII.
