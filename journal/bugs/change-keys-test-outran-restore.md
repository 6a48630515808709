# A test paid before its restore had ended

CI found this. `cli.TestRunbookChangeKeys` failed once with `halted`, on a machine with far more work than cores.

## Cause

The test paid straight after it started the restored replicas, so the command's default of 10 s had to cover their start, an election and the whole restore. The other outposts were at the last step when it gave up, and every link was up. Eight more runs on a quieter machine passed, so this rests on that one run's output.

## Fix

The test waits for the restore to end, as the other tests of restores do.

## Test

The same test.

## Cost

None.
