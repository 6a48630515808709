# A cell that showed "310 k" paid 310.00

A tester, a model that had not written the code, found this. So did `310 cents` and `310.00-`.

## Cause

All text around the digits was taken for a currency, apart from a few signs.

## Fix

Only a currency may stand there: its sign, its ISO code or a listed short name. The same goes for conditional formats.

## Test

`sheet.TestOnlyACurrencyMayStandBesideAnAmount` fails without the fix.

## What failed, and what is left

Our [first list of plain formats](amount-shown-otherwise-paid.md) still allowed any words beside the digits. This fix at first refused India's format,
whose commas the library leaves before a short number. Comparing 41 money formats with 3c9c54b showed that.

## Cost

A currency under a name that is not listed is refused.

A tester, a model, later suspected the full-width `￠`, which did pass as a currency. It is now refused, with the signs of the mill and the pfennig.
