# A release time that is merged from the left counts as empty

**Found by** a tester (a model), on real processes at 103a92f9. e175e0c4 has it too. It is open, and no fix was tried.

A future date that is merged across `period_end` and `release_at` made the money spendable at once. The columns that are read ignore `Merged`. It has no test in the repository.
