# A payee was paid that its cell showed as another

A tester, a model that had not written the code, found this. With the format `[<10]"earth:"0;"mars:"0`, a cell that showed `mars:12` paid `earth:12`.

## Cause

The library takes the first section whatever its condition.

## Fix

Conditions may change only a cell's color, or how an amount is grouped. See [the same fix for amounts](amount-shown-otherwise-paid.md).

## Test

`sheet.TestOnlyPlainFormatsAreRead` fails without the fix.

## Cost

Nothing.
