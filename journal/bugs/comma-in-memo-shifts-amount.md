# A comma in a memo shifted the amount

A tester, a model that had not written the code, found this. `Invoices 12, 13,1310.00,` paid 13.00.

## Cause

Surplus cells passed if they were empty, and the check for a split amount stopped at three digits.

## Fix

If unquoted text stands between the accounts and the amount, a row is refused when another reading has an amount too: any later one if the row's length is not the
header's, or else the next one after a whole number.

A tester, a model, later suspected `Invoices 12, 13, and 14,1310.00` with two cells left out, and it did pay 13.00. A whole number with a space before it, where the cell before has none, now has every later cell count too.
The first version asked only for the space, and refused ordinary files with one after every comma. In those, and with no spaces at all, such a row reads as an ordinary one does.

No rule about one row can part `Invoices 12,13,and 14,1310.00` from `Week 12,1310,Sales,38.50`, so the rest of the file now decides. A row is in doubt if a later cell is a number, and its amount is
whole or follows text that ends in cents. It is paid only if the file could be a spreadsheet's, and so would have quoted its commas: every row has the header's length,
another row has a number in that later column, and neither column mixes `12` with `12.50`. A later number with such cents that is larger than a whole amount is always refused, since every row may have slipped alike.

That rule has since become [one about second readings](split-number-before-amount-paid.md).

## Test

`sheet.TestAMemosCommaDoesNotShiftTheAmount` and `TestCommasThatFillTheRowDoNotShiftTheAmount` fail without the fix. Ten of the second's sheets paid a wrong amount before the other rows were asked.

## What failed, and what is left

Refusing every whole amount before a number with cents stopped ordinary sheets with whole wages and hours such as `38.50`.

Still open is a file like `Invoices 12,13,and 14,1310` above `Rent,95,Sales,38`. A spreadsheet saves those very bytes for a payment of 13.00, so no reader can tell.
The only cure is to refuse every CSV file that has text before its amount and a number after it, which many payrolls have.
[It was measured](split-number-before-amount-paid.md#what-failed-and-what-is-left), and not kept.

## Cost

A whole amount between text and another number needs its decimals if the numbers are neighbours, if no other row has a number there, or if the file is uneven.

What is left has two tests that are expected to fail: `sheet.TestKnownIssueCommasInAMemoShiftTheAmountOfARowThatLooksLikeTheOthers` and `TestKnownIssueASavedRowThatLooksLikeASlipIsRefused`.
