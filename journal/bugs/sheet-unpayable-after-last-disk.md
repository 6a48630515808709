# After a last-disk restore, a sheet could not be paid

A tester, a model that had not written the code, found this. The outpost was lost while a sheet was being reserved. Afterwards the same command failed, and under a new name it never ended.
With [a row's own refusal in the tail](doubted-row-blames-another-run.md), the dry run passed and the run blamed another run.

## Cause

Rows and reservations both walk along chains of refused keys. A look-up hid [a refusal in doubt](known-j5-refusal-in-tail.md), so the key seemed free, and sending it said that it was used.

## Fix

`LookUpKeys` says `in_doubt`, with the fingerprint, for every refusal that it doesn't give as an answer. That includes those hidden after a restore from a backup.
A chain steps past such a key as past any refusal, so a reservation stays its owner's. A row whose last refusal is in doubt is first compared with the entries that lost their keys,
and is then `refusal_in_doubt` until `--retry-refused`. If it was edited and keys were lost, that comparison shows nothing, so it must be named.
A run fails if a look-up doesn't show a reservation's key that it knows to be used, and never tries that key again.

## Tests

`payrun.TestAReservationOutlastsARestore`, `TestARefusalInDoubtIsTriedAgainWhenAsked` and `TestAnEditedRowThatMayHaveBeenPaidMustBeNamed` fail without the fix.
They imitate the restored outpost. `sim.TestARefusalInATailIsNotReplayed` checks the real one's look-up.

## What failed

The tester suggested sending reservations with `allow_duplicate`, and skipping a key that is used but hidden. The first owner would then take the hidden key afresh while another run held the next, and both would pay.

The loop was also suspected while a restored outpost indexes its entries. It takes no payments then, so the run waits.

## Cost

One more field in the API. Nothing stored changes.
