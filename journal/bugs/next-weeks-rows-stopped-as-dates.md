# A new reference with another memo was stopped as a rewritten date

**Found by** a model that tested [the fix for references that became dates](long-date-reference-paid-twice.md), which brought it. In one run, `W2-01` with `Wages for week 2` was stopped because of `W1-01` with `Wages for week 1`.

**Cause.** Memos were not compared if the new one had the shape of a date, as any words with a small number have.

**Fix.** The new memo must be one that the paid memo could have become: the same month, perhaps shortened, with the same numbers, or a date in digits that has gained or lost its month's name.

**Test.** `payrun.TestAReferenceThatBecameADateIsNotPaidAgainInItsRun` fails without the fix. It used to expect that the memo `Rent` could become `March-27`, and now has eight memos that really are rewritten in place of that.

**Cost.** After five days, a memo whose month was translated into another language, beside a reference that was rewritten too, makes a new payment.
