# A Turkish memo in capitals was paid again

**Found by** a model that tested sheets. `Mart maaşı` and `MART MAAŞI` were paid as two payments.

**Cause.** Unicode's default folding keeps `ı` apart from `I`, and `İ` apart from `i`.

**Fix.** Memos are compared, sought and reserved with one letter for all four. References keep their form, since keys are made from it, so one that is retyped so is caught as a duplicate.

**Test.** `payrun.TestARetypedMemoIsTheSame`.

**Cost.** Two memos that differ only in such a dot count as the same.
