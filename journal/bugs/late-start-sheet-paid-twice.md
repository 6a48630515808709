# The duplicate check found nothing at an outpost that started late

A tester, a model that had not written the code, found this. An outpost first started six days after `init`, and paid a sheet's row again under another run name.

## Cause

Until its clock is confirmed, an outpost dates payments at the genesis. The search looked back five days from the wall time.

## Fix

A payment with that date counts as no older than its stream's first entry with a later one, and as new while there is none. That holds after the clock is set too.

## Test

`ledger.TestAPaymentDatedAtTheGenesisIsAsOldAsTheNextEntry` fails without the fix.

## What failed, and what is left

By reading, one case of the kind is still open. An outpost that was powered off for over five days dates payments from its old reading, until its clock leaps. They are then
over five days old at once. In the entries a leap looks like a quiet spell, so a fix needs the ledger to record leaps. That was not tried.

## Cost

Each page of a search reads one or two more blocks. After a late start and a quiet week, an equal sheet could be stopped although its payments were older than five days, which [a later fix](quiet-week-after-late-start-stops-sheet.md) mostly ends.
