# The id of a payment that was kept under a new one was called lost

The manual admitted this, and a model that tested restores showed it on real processes. After a last-disk restore, the old id of a remade payment got `not_found` at its home, `lost` elsewhere, and `lost` at its home too after another restore.

## Cause

Only the restored outpost's own disks recorded what its restore had remade and which keys it had lost. A later life that learned the closing from peers made those figures up from its own backup and its own clock. That also caused [a wrong comparison](compare-calls-remade-unpaid.md), [a rewritten report](second-restore-rewrites-first-report.md) and [a forgotten double payment](verify-forgets-double-payment.md).

## Fix

A cut carries how many entries are to be remade, and the first number whose key is lost. Every outpost answers an id in that range with the new reason `remade`, for good. `verify` then says that it could not check the receipt, and doesn't call it broken. A restore is dated by its closing.

## What can't be fixed

The payment still gets a new id. The disk holds a command that it doesn't know to be committed. In one history the other two replicas committed it and acknowledged the id. In another they gave that id to another payment, and then died. The disk and every peer are the same in both, so keeping the id would give it out twice in the second. Telling them apart needs the Raft term in every id, or a second sync before every answer. For the same reason the answer says "may", and points to the key.

## Tests

`sim.TestAnUncommittedPaymentNeverTakesALostOnesID` now asks every outpost, before and after another restore, and failed without the fix. So did `sim.TestALaterRestoreReportsWhatAnEarlierOneLost`. The script counted any new id as the bug, so [its copy](known-n13-j6-new-ids.patch) requires the three answers to be `remade`, and the key to give the new id.

## Cost

A client that switches on reasons meets a new one, under the same code `not_found`. `ended_at` is now about a round trip earlier. A restore that is agreed while some outpost lacks format 4 doesn't carry its lost keys.
