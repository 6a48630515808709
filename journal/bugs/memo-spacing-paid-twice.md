# A memo that differed by a space before a zero was paid again

A tester, a model that had not written the code, found this. `RF18 5390 0754 7034` and `RF18539007547034`, or `Bonus 1 000` and `Bonus 1000`, were paid as two payments.

## Cause

[The earlier fix](duplicate-check-misses-case-and-zeros.md) gave each memo one spelling, by dropping leading zeros and then spaces. No one spelling can do:
`2027 03` is both `2027 3` and `202703`, and those two differ.

## Fix

Payments are grouped by their memos without any zeros or spaces, and then compared in pairs. Two memos are the same if dropping spaces and some leading zeros makes them equal.

A reservation needs a key. At first a payment was reserved with its zeros dropped first, and with its spaces dropped first. Two simultaneous runs then both paid if their memos differed in both ways at once,
as `2027 03 bonus 1 000` and `2027 3 bonus 1000` do. Memos are the same exactly if they share a spelling, so a payment is now reserved under all of its spellings.
Those double with each number like ` 03`, so the key has only a weighted sum of the zeros, modulo 31. Memos that share a spelling share its sum, and no row has over 31 keys.

## Tests

`payrun.TestARetypedMemoIsTheSame`, `TestAReservationCoversARetypedMemo` and `TestOfTwoRunsWhoseMemosDifferInSpacesAndZerosOnePays` fail without the fix.
`TestAllMemosThatAreTheSameShareAReservation` tries the pairs of short memos.

## What failed

The tester suggested reserving under the memo without any zeros. A paid row keeps its reservation for days, so `Invoice 101` would have stopped `Invoice 110`.

## Cost

More keys for a row whose memo has a space between a digit and a zero: two for `2027 03`, and three for `1 000`, which also counts as the same as `100`.
Two payments that differ only in the places of several zeros have one chance in 31 of sharing a key. In different runs a few days apart, the second is then stopped until it is named.
