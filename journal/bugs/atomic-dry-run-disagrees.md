# A dry run passed an atomic sheet that the run then refused

A tester, a model that had not written the code, found this. After a refused atomic run and a deposit, the dry run said that all would be paid. The run gave the old refusal as if it were new.

## Cause

A refused batch leaves its rows' keys unused, and the check looked up only those.

## Fix

The check that both share looks the batch's own key up, and says that it was refused before and needs `--retry-refused`.

## Test

`payrun.TestAPreviewKnowsThatABatchWasRefused` fails without the fix.

## Cost

One look-up.
