# A memo that differed by a space before a zero was paid again

A tester, a model that had not written the code, found this. `RF18 5390 0754 7034` and `RF18539007547034`, or `Bonus 1 000` and `Bonus 1000`, were paid as two payments.

## Cause

[The earlier fix](duplicate-check-misses-case-and-zeros.md) gave each memo one spelling, by dropping leading zeros and then spaces. No one spelling can do:
`2027 03` is both `2027 3` and `202703`, and those two differ.

## Fix

Payments are grouped by their memos without any zeros or spaces, and then compared in pairs. Two memos are the same if dropping spaces and some leading zeros makes them equal.
A reservation needs a key, so a payment is reserved with its zeros dropped first, and with its spaces dropped first if that differs.

## Tests

`payrun.TestARetypedMemoIsTheSame` and `TestAReservationCoversARetypedMemo` fail without the fix.

## What failed, and what is left

The tester suggested reserving under the memo without any zeros. A paid row keeps its reservation for days, so `Invoice 101` would have stopped `Invoice 110`.
Two runs at the same moment can still both pay if their memos differ in both ways at once, as `2027 03 bonus 1 000` and `2027 3 bonus 1000` do. One after the other, they can't.

## Cost

One more key for a row whose memo has a space between a digit and a zero. `1 000` also counts as the same as `100`.
