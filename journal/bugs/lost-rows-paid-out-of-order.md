# The sheet of `backup compare` paid one payer's rows out of order

A tester, a model, gave a payer money for 10 of its 20 rows. A scattered 10 were paid, where the fifth release paid the first 10.

**Cause.** Such rows now go one to a call, and up to 32 calls ran together.

**Fix.** A row also waits for its payer's earlier rows.

**Test.** `payrun.TestRowsWithTheirSendersKeysKeepTheirPayersOrder`, which fails without the fix.

**Cost.** Each row of one payer takes a call's round trip. Only sheets with `original_key` are affected.
