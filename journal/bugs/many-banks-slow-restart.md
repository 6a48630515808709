# Many banks slowed a restart

A tester, a model that had not written the code, found this. With 300 banks of 16 ranges, a replica of an idle outpost took over 10 s to restart.

## Cause

Every step's digest wrote all the banks as JSON again.

## Fix

The banks keep their JSON and its hash until they change, and then write only the bank that has changed. The text is the same as before, so no digest or format changes.

## Test

`banking.TestAStepEncodesOnlyTheBanksThatHaveChanged` fails without the fix. `TestTheBanksKeptJSONIsAlwaysCurrent` compares the text with the library's.

## Cost

About 1 KB of memory for each bank. A step that follows a deposit still copies and hashes the text of all banks.
