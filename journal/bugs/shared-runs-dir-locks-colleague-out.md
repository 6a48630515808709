# Colleagues could not share the folder of runs

A tester, a model that had not written the code, found this. A second user of a group's `--runs-dir` got `permission denied`.

## Cause

The run's folder and lock were made by the replicas' functions, for their owner alone.

## Fix

The run's folder and files take the group and permissions of `--runs-dir`. The owner's next command on an older run, even a dry run, mends it. The default folder stays private.

## Test

`payrun.TestARunIsAsOpenAsTheFolderOfRuns` fails without the fix.

## What failed, and what is left

Going by the umask, as the tester suggested, would still lock colleagues out under the usual 022.

## Cost

Nothing.
