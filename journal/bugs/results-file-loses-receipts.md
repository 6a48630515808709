# A full disk destroyed receipts in the results file

A tester, a model that had not written the code, found this. A dry run of a paid sheet on a full disk left 948 of 1,000 receipts.

## Cause

The file was emptied and then written in place.

## Fix

The results go to a new file, which is synced and renamed over the old one. Comparing and replacing happen under a lock on the folder, so runs that end together keep each other's receipts.

## Test

`cli.TestResultsReplaceTheOldFileWhole` fails without the fix.

## Cost

The file's folder must be writable, which is tried before any money moves.

## Two more of the kind

A later tester saw that `--results /dev/stdout > file` had its first receipts overwritten by the report. The command's own output is now written through its one
descriptor, which `payroll.txtar` checks. And a proxy's 404 or 413 in mid-sheet exited with 2, as if nothing had been sent. It now exits with 3
(`cli.TestAProxysRefusalInMidSheetIsNoUsageError`).
