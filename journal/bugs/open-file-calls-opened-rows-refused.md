# A sheet of accounts called open accounts refused

**Found by** a model that tested the clients.

**How it showed.** One row met a bank's deposit limit, and was opened under a new `--key`, as advised. From then on each key reported the other's rows as refused, with a wrong total.

**Cause.** The report went by each key's answer alone, and a row has a different key under each `--key`.

**Fix.** The run reads the first entry of each refused row's account. If that is an opening with the row's name and balance, the row counts as opened earlier.
A chain of attempts, as payments have, would not have found the rows that the fifth release opened under a `--key`.

**Test.** The script `open_sheet.txtar` failed without the fix. It had pinned the wrong report, and now expects the right one.

**Cost.** One read for each refused row. A row that matches an account which was opened in another way is now `replayed`, not `account_exists`.
