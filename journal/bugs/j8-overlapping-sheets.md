# Two simultaneous sheets that differed in a row both paid

The manual admitted this, and a tester, a model, repeated it. Two sheets had one row in common and were started together. That row was paid twice in 15 of 20 races.

## Cause

One key stood for a whole sheet's payments at an outpost, so any difference gave another key.

## Fix

Each payment has a key of its own, made from its payer, payee, amount, memo and the period. A run uses up the current period's key, and then
looks up those of the periods on both sides. Whichever of two runs writes second sees the first. Keys go in the order of their hashes, 10,000 to a batch, and a
run stops at the first batch with a key that is another's. [runs.md](../../docs/formats/runs.md#reservations) has the format.

## Test

`payrun.TestOfSheetsThatShareOneRowOnePays` fails without the fix. With real processes, the common row was paid exactly once in 20 of 20 races.

## What failed, and what is left

| Option | Verdict |
|---|---|
| Write this period's key and the next, as before | Three keys a row. A look-up does as well as the second write. Not built |
| A lock for each payer | An interrupted run would stop that payer's unrelated sheets for days. Not built |
| Reserve only a sample of a long sheet | Two long sheets with few rows in common would still both pay. Not built |
| Let a batch say "only if this payer has paid nothing since" | A new ledger command, and a busy payer's sheet might never get through. Not built |

Two sheets that differ and have over [256 rows](equal-sheets-both-stop.md) at an outpost can each take a key that the other needs. Both then stop, and give their keys up.
The command of 3c9c54b reserves under other keys, so it and this one don't see each other's reservations.

## Cost

A row takes two keys in place of one, and two more look-ups. Both keys count against a token's share, so a holder's default burst is doubled, and still admits
100,000 rows at once. Beyond that, rows go at half the rate. Each reservation counts as a refusal.

Paying 500,000 rows took 17.0 and 22.9 s, against 4.8 and 12.6 s with 3c9c54b, in alternating runs at a load average of about 135. That is only a rough figure.
