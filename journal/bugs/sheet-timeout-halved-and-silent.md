# A sheet gave up at half its time-out, and said nothing meanwhile

A tester, a model that had not written the code, found this. With `--timeout 24s` and Mars back after 13 s, the command said nothing for 12 s and exited with 3.

## Cause

The look-ups got half the time, to leave some for paying at the other outposts. The sheet's clients were opened without the watch for outages.

## Fix

Since [nothing is paid before all is checked](sheet-paid-before-all-checked.md), the halving is deleted. The payers' outposts are watched like any command's.

## Test

`payroll.txtar` expects the note, and that nothing is paid. It fails without the fix. The tester's script covers the waiting.

## Cost

Nothing.
