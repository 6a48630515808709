# A repeated receipt was counted each time

A model reported this. `verify --receipts` said that five receipts were final for a file with one row five times, which could pass for five payments.

**Cause.** It counted rows.

**Fix.** Receipts are grouped by id. Each group counts once, and every row in it is still compared. A repeat is not an error, since a retried `pay --json` appends one.

**Test.** `audit.TestAudit` fails without the fix.
