# Each survey of a large bucket downloaded its extents again

A model found this in a trial outside the repo, and another fixed it. With 1,100 extents, each survey downloaded 100, without the pace of the read-back.

## Cause

`Store.List` could stop after 1,000 names, so that a long listing was not taken for a call that hangs. Of its two callers in the product, only one asked for the next page. The survey downloaded whatever the listing lacked, to see whether it was lost.

## Fix

The trial's patch sent the survey through the other caller, which leaves the trap for the next one. `Store.List` now always gives every name, and reports its progress through a callback, which the watch for hung calls uses.

A listing that lags had the same effect, with 1,100 downloads in the test. So the survey now reads one byte of an unlisted extent, and downloads it only if that fails.

## Test

`vault.TestASurveyOfALargeBucketDownloadsOnlyWhatIsMissing` fails in both ways without the fix. `TestALongListingIsNotTakenForACallThatHangs` keeps the reason for the pages.

## Cost

Nothing.
