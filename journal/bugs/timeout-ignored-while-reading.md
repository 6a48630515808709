# The time-out did not bound the reading of a sheet

A tester, a model that had not written the code, found this. A workbook with slow look-ups was still being read 12 s into a time-out of 2 s.

## Cause

The reading had no context.

## Fix

Payment and account sheets are read in a goroutine, and the command returns when its context ends. Checking between rows would not do for a stalled pipe or one slow formula.

## Test

`cli.TestReadingASheetEndsWithTheCommand` hangs without the fix.

## Cost

Nothing.
