# Paying a sheet at most once

## The problem

A key made from the run and the reference makes reruns and sorting safe. Three things still pay twice:

1. A refusal is recorded for ever, so a retry needs another key, and the run after that must find it.
2. Keys are scoped to the payer (R7). Fix a row's payer, and the same key is new again.
3. Spreadsheets rewrite references: `0042` comes back as `42`, and a long number as `1.23E+17`.

## Retries

| Option | Verdict |
|---|---|
| Put the row's fields in the key | Fixing a paid row's amount pays it again. Not built |
| A new random key for each retry, kept in a local file | Safety would hang on that file. Not built |
| A chain of keys, where attempt n + 1 follows only a recorded refusal of n | Chosen. It needs no local state, and at most one key of a chain is ever accepted |

An atomic batch has a trap: its replayed refusal looks the same as a row's own, while the row's key is
still unused. Moving on then leaves a hole that a later run fills with a second payment. So a row moves
on only after a look-up of its own key.

## A changed payer

| Option | Verdict |
|---|---|
| Scope a sheet's keys to the outpost | The payer may move to another outpost, and one holder could use up another's keys. Not built |
| Look under every other payer in the sheet | The old payer is often no longer in it. Not built |
| Remember the payer locally, and look its key up | A request that timed out can arrive after the look-up |
| Remember it, and use its next key up with a payment that must be refused | Chosen |

The local record says only where to ask. Without it, a changed payer is a new payment.

## Slips that keys can't catch

On the first release, each of these paid someone twice: renumbering the rows under a new first one, a run
named `payroll-2027-3` after `payroll-2027-03`, a reference that came back as `Mrz 27`, and a changed payer
on another machine. April's sheet under March's name paid nobody and exited with 0, as memos weren't compared.

So every row is now looked up before any is sent, and one conflict stops the sheet. We considered letting a
changed memo pass when most rows keep theirs, as it may be a mended typo. But a reference that is reused
for another invoice of the same sum looks just the same, and would silently never be paid.

The other slips make new keys, and only the payments themselves show them. Five days at peak load are 173
million entries.

| Option | Verdict |
|---|---|
| Treat more spellings of a name or a date as equal | Keys can never change, and no list of spellings ends. Not built |
| Read each payer's or payee's statement | A statement decodes a block of 4,096 entries for each one that it shows, and a sheet has thousands of accounts. Not built |
| Have the ledger keep an index of recent payments | It would cost every ordinary payment a write. Not built |
| Send 4 bytes a row, and have a replica pass over its streams once | Chosen. A two-row sheet against 44 million entries takes 1.3 s |

The search first took 3.9 to 6.3 s. We had guessed that decoding was the cost, but 54% was cache misses in a
2 MiB filter, which is now sized to the sheet. The memo has 8 bits of each digest, so that last month's
million rows aren't sent back for comparing. A holder's search reads only the blocks that have its account.
It once never ended: 4 MiB of digests cost more than one turn of a holder's share, on every retry.

Five days span a long weekend and let a weekly sheet through.

### Guessing at duplicates, and why it went

The second release (3bbeb9b) went further than exact repeats. Each rule answered a sheet that had paid twice in a test:

| Rule | What it cost |
|---|---|
| Memos that are dates or long numbers match in any spelling | Month names in seven languages, and no list of spellings ends |
| An empty memo matches any | Row by row, it stopped three of four large honest sheets by chance, so it became a vote among the first 10,000 rows |
| Most rows have a recent payment's payee and amount, and their memos name no other month, weekday or number | It stopped an honest daily allowance. Seeking rows whatever their memos also fetched every sale at a shop's usual price |
| Another payer's payment counts if it is the only one, or has the reference's key, or most rows match | A search of every outpost, a wait for those that pay nothing, and a bound of 8 payers that made even the key's evidence a matter of luck |

Our wrong guess was that more catches meant more safety. The only override covered the whole sheet, so a clerk who was stopped wrongly
turned off the exact check too. Nor could the guide say what was promised without a page of cases. Now a duplicate has the same payer, payee,
amount and memo, only the payer's home is searched, and the override names rows. It names them by reference, since row numbers
change when a sheet is sorted. The price is that a reworded sheet under a new name is paid, as is a changed payer on a machine without the run's record.

`FindPayments` still takes digests that leave the memo out. The second release's command sends those, and would silently find no duplicates without them.

## Two runs at once

The search and the payments are separate calls, so two runs could both search and then both pay.

| Option | Verdict |
|---|---|
| Have the ledger check for duplicates as it accepts | An index that every ordinary payment would write to. Not built |
| A lock for each payer, with a lease | A crash would block that payer's other sheets, and a pause would outlast the lease. Not built |
| A second key for each row, made from its fields | Twice the keys, and twice a holder's share. Not built |
| One key made from the sheet's payments | Keys are permanent, so next month's equal sheet would stop. Not built |
| The same with the period in it, for this period and the next | Chosen. It needs no new call and no local state |

It caught only sheets whose payments at an outpost were all the same, so [each row now has a key](bugs/j8-overlapping-sheets.md) after all. The key is used up by a payment that must be refused, and
the fingerprint of its memo says which run came first. Without a release, a sheet that was wholly refused couldn't be paid under another name for days.

## Do the tests notice?

One test edits a sheet at random against two real outposts, 40 seeds of 12 steps, while answers are lost
and requests are held back. We planted three bugs:

| Planted | Random test | Named test |
|---|---|---|
| No record of payers | 33 references paid twice | not run |
| Moving on after an atomic batch's refusal | no double payment | pays twice, fails |
| Looking the old key up without using it up | no double payment | pays twice, fails |

The last two need an exact order of three or four events, which is why `TestTrapsThatPayTwice` exists.

## Reading

We ran 218 re-saved variants of the two example sheets, as CSV and as workbooks. None was misread. The only ordinary form that is
refused is an amount in scientific notation in CSV, and that stays, since a spreadsheet drops digits when it
writes one.

An unquoted `1,250` or `310,50` before an omitted memo gives a well-formed row that pays 1.00 or 310.00, and `310,50 March salary`
has the very shape of `40,12 boxes`.

| Option | Verdict |
|---|---|
| Refuse it if the file's rows differ in length, which shows that a person typed it | Files whose rows all lacked the memo got through |
| Let the other rows vote on how the file writes amounts | Two rows of whole wages outvoted `1,250 Bonus`, which paid 1.00. A slip is always in the minority |
| Refuse every such row | Chosen. Decimals or quotes settle it |

Two lone quotes are valid CSV too, and make one cell of all between them. A cell with a line break is refused if it holds what looks like a row.

A row with no payee and no amount can pay nobody, so a template's spare rows are left out, and counted in a note. One with a name, or with an
account in an odd place, is refused: it is a payment that has lost something. `Summer-2` with no payee was once dropped as a total, for having
"summe" in it and the sum of the row above. The label must now be a word of its own, where the reference or the payee belongs.

### Workbooks

Excelize gives each cell's text, since it applies number formats. A reference must be read as it is shown,
or it would have another key than in the same sheet's CSV. But we had asked the library about one way of hiding at a time, and inferred the rest
from text. The text `1.250` in an Accounting cell differed from its padded display, so it passed for a number. A worksheet's long name made an
error that was read as "hidden". Hidden columns, merges and struck-out runs of text were never asked about.

| Option | Verdict |
|---|---|
| Ask the library about each cell | It loads the whole worksheet, ignores a font whose `applyFont` is off, and gives no shapes. Not built |
| Format numbers ourselves, in one pass | Any difference in a reference's text would pay an old sheet again. Not built |
| Stream the worksheet's XML beside the library's pass | Chosen. It replaced a pass for stored values and one for broken XML |

A million rows take 45.5 s and 1.0 GB to read, against 44.3 s and 1.0 GB before, in one run of each side by side. We also had LibreOffice save
the tests' 104 workbooks again. The verdict changed only where it had changed the content, as by calculating a formula or restoring a row's height.

An amount's format must show the very amount. A rounded one used to be paid as stored, which is a sum that the clerk never saw.

We then tried 28 decorated payrolls, as Excelize writes them and as LibreOffice saves them again: bands, tables, color scales, charts, comments and the like.
One was wrongly refused, for a logo that reached one pixel into the header. A drawing may now overhang a cell's top or left edge by 3 points, where there is no text.
Comments' boxes are in a part of their own, which we had not read, and cover cells if they stay open.

Conditional formats are not evaluated, as that needs a whole spreadsheet. A cell is refused if any rule over it could hide it or strike it out.

Programs that write formulas leave the result out, or write 0 and mark the workbook to be calculated on opening. Refusing every formula in such a
workbook would refuse right results and spare rows too, and paying the library's result would pay what nobody has seen. So the library only
confirms: that a saved result is right, or that a row is spare. That takes 2.3 s for 20,000 formulas.

## Speed

A million rows, one outpost paying, on a 32-core host at a load average of 40 to 90 from other work.

| Dry run of a sheet that was paid | Time |
|---|---|
| `GetPayment` for each row, 64 at a time | 151 s |
| A new call, `LookUpKeys`, with 500 keys | 58 s |
| The same, decoding each block once in place of once for every row | 7.2 s |

We had guessed that calls were the whole cost. Paying takes 4.3 to 5.8 s. Batches go to an outpost one
at a time, because one row may fund the next. A full replay took 11 s, and the leader's profile said why.
A filter in memory rules a new key out. One that was found cost a directory and a page from disk, twice
over, and those reads were 69% of the leader's CPU. [keys.md](keys.md#replays) has the cure.

A dry run tells an edited row from one that stands refused by the fingerprint that `LookUpKeys` gives.
Sending the rows to be compared would have needed a body twenty times the limit. Computing the
fingerprint a second way showed that the ledger's left out a row's tag: in `start, tag := r.Rest,
r.Byte()`, Go makes the call first. An unfreeze under a freeze's key passed for its replay.

The history's export reads packed pages, which carry no stream numbers. It asks once for each stream's
number and counts on from there, and formats 4,096 rows to a goroutine: 4.06 million rows in 1.0 s as JSONL.

## Where the commands stand

Before sheets were checked for duplicates, on the reference network on one 32-core host that other work kept at a load average of 40 to 55.
Each figure is wall time for the whole command.

| Command | Size | Takes |
|---|---|---|
| `pay --file` | 1,000,000 rows from one outpost | 4.3 to 5.0 s, and 0.6 GB of memory |
| The same again, all replayed | On six cores, where paying took 2.6 to 3.1 s | 3.5 to 4.2 s |
| `pay --file --dry-run` | The same rows, before and after paying | 4.3 s, 7.2 s |
| `history`, CSV or JSONL | 4,060,001 entries | 1.1 s, 1.0 s |
| `statement` | 50 of an account's 3 million entries | 0.02 s |
| `statement --format csv` | 1,000,000 entries | 1.9 s |

The checks were measured later, against 40 million payments of the reference workload in the last five days. The
network and the command shared 12 cores of a host at a load average of 50 to 60.

| Sheet | Token | Without the checks | With them |
|---|---|---|---|
| 1,000,000 new rows | Operator | 5.9 s | 10.1 s, and 0.7 GB |
| The same | Gateway | | 12.2 s |
| The same | Holder, with a burst of a million and 5,000 a second | | 18.6 s |
| 100,000 new rows | Holder | | 5.3 s |
| 1,000,000 rows, all replayed | Operator | 7.1 s | 6.3 s |
| 1,000,000 rows, all duplicates | Operator | Paid again | 19.8 s, and 1.2 GB |
| A dry run of 1,000,000 rows in .xlsx | Operator | | 45 s |

With the guesses at memos, since deleted, and just after a restart, the first four rows took 13.0, 14.5, 25.6 and 12.7 s.

We had guessed that the search was most of that. A profile of the command showed each row's memo being case-folded three times and tried as a date, and two
maps of a million entries. With those gone, and the search running beside the look-ups, a million new rows took these times in
alternating runs, against 20 to 29 million recent payments at a load average of about 40:

| Command | Wall time | Its own user time |
|---|---|---|
| The first release's, with no checks | 6.2 to 6.8 s | 3.1 to 3.8 s |
| With the checks, before the profile | 16.6 to 18.3 s | 11.0 to 11.8 s |
| Now | 9.4 to 11.1 s | 4.2 to 4.5 s |

About 3 s of what is left is the wait for a million look-ups and the search.

A holder with the default share needs over a minute to check a million rows, and hours to pay them.

A dry run is slower for a very large sheet that was paid and then shuffled, as neighbouring rows are then in different blocks.
