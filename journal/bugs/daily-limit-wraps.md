# A day's total wrapped, and its limit refused nothing

A tester, a model that had not written the code, found this. An account paid 2^56 minor units away and got them back 130 times while its limit was lifted. A new limit of 1.00 then let 10,000.00 through.

## Cause

Balances are bounded by the money that exists. A day's total counts the same money again and again, and had no bound.

## Fix

The total stops at 2^62, and stays there for the day. If it came down again, placing and releasing holds would drain it.

A search for the ledger's other running sums found none that wraps: balances, held sums and banks' net deposits are bounded by the money that exists, a batch's total by its limit, and flows between outposts have a carry.

## Test

`managing.TestADaysTotalNeverWraps` fails without the fix.

## Cost

It begins once every outpost has reported format 6. `paid_today_minor` shows at most 2^62.
