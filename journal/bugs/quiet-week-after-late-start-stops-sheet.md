# A payment dated at the genesis stopped next week's sheet

The script `clerk/weekly-sheet-wrongly-stopped`, which a tester, a model, wrote for [another bug](weekly-sheet-wrongly-stopped.md), showed this when it was run again. A week-old payment counted as one of the last five days.

## Cause

The script's network runs a day in two seconds, so the hour that a first start may take lasts 83 ms. Its outposts therefore start late, and date payments at the genesis until they have heard each other.
That is as designed. But [such a payment counted as no older than its stream's next entry](late-start-sheet-paid-twice.md), and the next entry came over five days after the clock was set.

## Fix

A replica notes the uptime at which it first sees its ledger's reading past the genesis. Every entry of its outpost with that date is older. Once that is longer ago than a search looks back, the search leaves them out.
It goes by the uptime, because the first reading may be a peer's old one, and a later leap would make new payments look old.

## Tests

`replica.TestEntriesDatedAtTheGenesisAgeOnceTheClockIsSet` and `ledger.TestAPaymentDatedAtTheGenesisIsNotFoundOnceItIsKnownToBeOld` hold the two halves. The script, which fails without the fix, covers them together.

## What was weighed, and what is left

Allowing a fast network a longer first start would have made the script hold, and left the bug at an outpost that truly starts late.

Nothing is stored, so a restarted replica counts from its start, and another outpost's payments still go by their stream's next entry. Both err towards stopping a sheet. That ends five days after the outpost's first entry with a true date.
Ending it sooner needs the ledger to record when its clock was set, which changes its snapshots.
