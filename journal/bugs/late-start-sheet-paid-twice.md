# The duplicate check found nothing at an outpost that started late

A tester, a model that had not written the code, found this. An outpost first started six days after `init`, and paid a sheet's row again under another run name.

## Cause

Until its clock is confirmed, an outpost dates payments at the genesis. The search looked back five days from the wall time.

## Fix

A payment with that date counts as no older than its stream's first entry with a later one, and as new while there is none. That holds after the clock is set too.

## Test

`ledger.TestAPaymentDatedAtTheGenesisIsAsOldAsTheNextEntry` fails without the fix.

## Of the same kind

[A long power cut](sheet-paid-twice-after-long-power-cut.md) made new payments seem old too.

## Cost

Each page of a search reads one or two more blocks. After a late start and a quiet week, an equal sheet could be stopped although its payments were older than five days, which [a later fix](quiet-week-after-late-start-stops-sheet.md) ends.
