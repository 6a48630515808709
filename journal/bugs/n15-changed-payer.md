# A row with a changed payer paid again on another machine

An outpost now [keeps a run's references](../control-totals.md#references). This page has what was known before that, and why no fix can be whole across outposts or holders.

The manual admitted this, and a tester, a model, repeated it. A paid row was given another payer, and the run repeated where its record of payers was missing.

## Cause

The ledger scopes keys to the payer, and only the local record said under which payer to look.

## What is fixed

The search for duplicates already returns the payments of any payer that have a row's payee, amount and memo. The run now looks the row's own keys up under
each such payer. An accepted one proves that this run paid the reference, so the sheet stops with `key_reused`, and nothing is guessed. The
search covers the payments of every outpost that the token can ask, as far as they have reached the new payer's home.

`payrun.TestAChangedPayerIsFoundWithNoRecord` fails without this. Colleagues can now also [share the record](shared-runs-dir-locks-colleague-out.md).

## What is left

With no record, a reference still pays again in these cases.

| Case | Why |
|---|---|
| The token may not see the old payer | A holder must not learn what other accounts have paid, and a gateway's token is good at one outpost |
| The old payment has not arrived, or is not yet made | Only a round trip to every outpost before each sheet could tell |
| The payee, amount or memo changed too, or 5 days have passed | Nothing then names the old payer, and trying every account takes 60,000 look-ups a row |
| The old payer's outpost dated it over 5 days early, after a power cut, and is not the new payer's | A search leaves out only its own outpost's leaps. A test with two ledgers showed this. To another outpost that leap looks like a blackout, and if those didn't count either, each sheet would search a whole conjunction's payments for 5 days after it |
| Rows times look-alike payers exceed a million | The run warns that it did not check them |

Refusing in place of guessing was weighed again for the first case, which is the script's. The second run's requests are byte for byte those of another holder who
happens to use the same run name, reference, payee, amount and memo, as two tenants do who fill in their landlord's template. That one must be paid, and must not learn of the other.
Nor can a missing record stop a run, since every first run lacks one. A flag that says "this run is new" would be in every script, and so say nothing.

A new run name with a reworded memo, or after 5 days, is a new payment by definition: next month's wages look just the same.
[Guessing at those](../sheets.md#guessing-at-duplicates-and-why-it-went) stopped honest sheets.

## Why no fix can be whole

Take two commands with the same run name and reference, on machines that share no record, with payers at two outposts that are dark to each other. Each outpost's inputs are exactly those of a world in which only its own command was given.
In that world it must pay, since an outpost with a majority takes payments in the dark. So it pays in this one, and so does the other. Only waiting for every outpost before each sheet avoids that, which is two weeks in a conjunction.
At one outpost, the two tenants above are the same argument: one input, and two answers that are both required.

For staff tokens at one outpost, a run's payers could be kept in the ledger, under atomic batches' keys, which all staff share. That was designed and not built.
A gateway's two businesses that both have `payroll-2027-03` and `emp-001` would then stop each other, and the script's case would remain.

## Cost

A command that can call several outposts searches each one's payments, not only the payers' home's.
