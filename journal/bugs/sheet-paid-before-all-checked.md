# A sheet paid some rows before the rest were checked

A tester, a model that had not written the code, found this. With Mars down, April's sheet under March's name paid its Earth row. The Mars row would have stopped it.

## Cause

Only `--atomic` held the checked rows back when others could not be checked. Going on at the outposts that answer was meant as a service.

## Fix

One function, `holdBack`, leaves no row to be paid if any row stops the run or any step failed: the look-ups, the search, the reservations, or the
closing of an old payer's keys. That last step could also find a conflict and then pay the other rows.

## Test

`payrun.TestACheckThatDidNotFinishPaysNothing` fails without the fix. `TestNoRowIsSentUnchecked` and `payroll.txtar` asserted the partial payment, and now assert none.

## Cost

A sheet with payers at two outposts waits for both. To pay one outpost's rows meanwhile, run a sheet of those alone under the same name.
