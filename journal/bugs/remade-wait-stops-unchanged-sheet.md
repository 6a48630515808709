# A restore made an unchanged sheet with a wait conflict with its run

**Found by** a model that tested the clients.

**How it showed.** Rows with `+3d` were remade from a last disk. The same sheet then stopped for good as `key_reused`.

**Cause.** The run worked the wait out from the entry's two times, and a remade entry has a later time of acceptance.

**Fix.** `LookUpKeys` gives an accepted key's fingerprint too, which says exactly what was sent. A row that the sheet of `backup compare` has paid had the same fault.
At a restored outpost, a wait now also matches a payment that was sent with a time within that wait, and a time matches an undated payment that was accepted after it.

**Test.** `payrun.TestAWaitIsTheSameThoughARestoreMadeItsPaymentLater` failed without the fix.

**Cost.** Nine more bytes for each accepted key in a look-up.

A wait that was over before that sheet was written had [a later fix](lost-row-forgets-name-and-wait.md).
