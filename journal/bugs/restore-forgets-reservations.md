# A run that outlasted a restore paid without its reservations

**Found by** a tester, a model. A run had reserved its rows and was waiting for its share. Its outpost was restored from an older backup, a colleague paid the sheet under another name, and the first run went on: 6,200.00 for a sheet of 3,100.00.

**Cause.** [Reservations](retry-pays-without-reservation.md) are refusals, and a restore forgets those. Nothing told the command. Its place in each row's chain, and any line that it still had to write, were just as stale.

**Fix.** The invariant: **all that a command reads and writes at an outpost belongs to one incarnation.** It notes that before its first look-up, and names it in every batch: payments, allowed duplicates, lines and cancellations.
The leader turns any other away as `too_late`, and the command exits with 3. The next one checks everything afresh.
The leader needs no logged field for this. It has applied the whole log before it leads, and serves nothing between a restore and the new incarnation. A stale status only makes a command stop.

**Tests.** `payrun.TestACommandThatARestoreOvertookWritesNothing` fails without the fix. `TestInterleavedCommandsPayNoRowTwice` now restores its model in 1,500 more seeds, and paid twice in the fourteenth of those, under one run name. It passed 60,000 such seeds once.
`cli.TestScripts/backup` pays a sheet at a restored outpost. The tester's script holds, with and without its signal.

**Weighed.** Refusing a `not_after` from before the restore needs no new field, but that time doesn't say when it was worked out.

**Cost.** Two new fields in the API, and one nil check for every batch. A sheet with nothing to pay now asks for the status too, and allowed duplicates get `not_after`. A replica of the third release doesn't fence.
