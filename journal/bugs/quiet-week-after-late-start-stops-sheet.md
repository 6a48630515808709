# A payment dated at the genesis stopped next week's sheet

A script that a tester, a model, wrote for [another bug](weekly-sheet-wrongly-stopped.md), showed this when it was run again. A week-old payment counted as one of the last five days.

## Cause

The script's network runs a day in two seconds, so the hour that a first start may take lasts 83 ms. Its outposts therefore start late, and date payments at the genesis until they have heard each other.
That is as designed. But [such a payment counted as no older than its stream's next entry](late-start-sheet-paid-twice.md), and the next entry came over five days after the clock was set.

## Fix

The ledger records its first reading after the genesis. Every entry of its outpost with the genesis's date is older. Once the clock has run for longer than a search looks back, the search leaves them out.
[Leaps don't count](sheet-paid-twice-after-long-power-cut.md), because the first reading may be a peer's old one.

## Test

`ledger.TestAPaymentAgesOnlyWhileTheClockRuns`. The script fails without the fix too.

## What failed

Allowing a fast network a longer first start would have made the script hold, and left the bug at an outpost that truly starts late.

At first each replica noted its own uptime, and stored nothing. A restarted replica counted from its start, so it could still stop a sheet for five days.

Another outpost's payments still go by their stream's next entry. That stops no sheet wrongly, since a payment from another payer counts only if it has the row's own key.
