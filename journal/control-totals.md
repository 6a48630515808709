# Control totals, other columns, names and a run's references

A model wrote this entry, the code and the tests.

## The problem

On real processes, the fourth release (6cd1a65) paid a CSV file that was cut from `1350` to `13`, a "Total wages" row with a payee, a `pay_date` in 2090
and a mix of yen and euros. `init` opened `500.00,DR` in credit. `Ada O’Quill` didn't match `Ada O'Quill`. A paid row with another payer was paid again on another machine.

The reader guessed from a file's other rows whether a separator was stray (303 lines) and whether a row was a total (132 lines). It erred both ways, and a clerk had no way
to overrule it: one right sheet of 2.5 million rows was refused for three Chinese memos.

## Two readings

`Invoices 12,13,and 14,1310` is byte for byte what a spreadsheet saves for a payment of 13.00. No rule can tell which was meant, so we ask for a fact that the file lacks.

| Option | Verdict |
|---|---|
| Always require a total | Breaks every script, and teaches clerks to paste the sum. Not built |
| Require it if rows differ in length | A slip that leaves out a last cell has the right length, and would pay wrongly. Not built |
| Require it only for a separator between two digits | `Smith,John,300.00,1200.00` would pay the tax. Not built |
| Require it wherever a row has a second reading | Chosen. Of 2,000 made-up payrolls, all are read with their total, and no planted slip pays a wrong amount with or without it |

The price is that a CSV file with `gross,amount,tax` after its accounts needs a total, although a spreadsheet saved it. A filled `payee_name` just before the amount is exempt,
since part of a name fails the ledger's check. A total can't show that `mars:12` was cut to `mars:1`, so a file that ends in an account or a reference needs its line end.
No refusal prints the sum, and a wrong Total row no longer does either.

For totals with a payee, a rule with no words at all (the last row is the sum of the others) would stop 100, 200, 300. A rule with no sums (any cell mentions a total) would stop
every sheet with one memo such as "Total due". The first build doubted a memo's row if its amount was the sum of a section. That was still a guess, and paid `Total wages` with a wrong sum, so it went.
The rule now has no sums. A label in the reference, a cell that says only "total", or a subtotal's label is enough anywhere. Any cell that begins or ends with the word is enough in the first or last row,
where a sheet with totals has one. The price is a total for a sheet that ends with `Total due`. A lone `Sales total` between other rows was paid for a while, and its test case was dropped. A third model put it back: a cell that ends with the word is enough anywhere, unless the first row has the same one.

## Other columns

Stopping for every unknown column would stop nearly every export. So four kinds stop a sheet, by short lists of headings and words, and a false alarm costs one flag.
The lists are model-written, cover English best, and can't be complete. Single letters count as a debit only under a heading such as `D/C`, because grades have a `D` too.
At first a date ahead counted only under a listed heading, and a tester got 21 headings and spellings paid early, from `Salary date` to `Scadenza`. So the list was turned round:
a cell that is plainly a date ahead counts unless its heading is like `contract end`, and a month's name that isn't English may be any month.
One of a council's 479,869 real invoice numbers, `32.02.13`, then stopped its sheet, so half of such a column must be dates.

The script that re-saves files made 252 variants of three sheets and an accounts file. None was misread. It showed that `approved`, `approved.` and the same word in wide letters or decomposed accents
counted as a mix of statuses, which is fixed. Scientific notation stays refused.

## Names

Unicode's table of confusable characters equates `1` with `l` and `rn` with `m`, so Arnie would pass for Amie. We use golang.org/x/text's compatibility forms and case folding instead, and Unicode's
properties for dashes, quotes and invisible characters. Folding all four Turkish i's together would equate Sıla and Sila, so only the capital I matches both.
The verdict already travelled in the command, so no format changed.

## References

| Scope of a reference | Verdict |
|---|---|
| The outpost | Every business that copies `payroll-2027-03` and `emp-001` from the guide would stop the others. Not built |
| The token | Misses a payer that is changed along with its holder's token |
| The payee | Misses a row whose payer and payee both change |
| The token, and also the payee | Built in 3bc44e6d, and undone: see below |
| The payee, among gateways and operators only | Chosen. It costs one more key on disk for each paid row, and no memory |

A second model tested the third option. Any holder could stop a payroll by paying one worker a cent under a guessed run name and reference, and could ask for free who had been paid under one.
Two employers of one worker stopped each other, and so did any two businesses behind a gateway that both had `march` and `1`. The fourth release paid all of these.
Only a token that may pay from both accounts can change a payer, so only such tokens now share references. They could already read and empty both accounts.
One gateway that pays one worker for two employers under one name is still stopped: that is the very input of a changed payer.
Two holders' tokens, or a new payee as well, are the very input of two unrelated businesses. They are paid, and stand as a known issue.

Markers that the command writes, as reservations are, could not stop a request that is still on its way. The ledger's own check does, and only an accepted payment uses a reference up.

The folder of records is not dead, so it stays. Two outposts that can't hear each other must both pay ([the argument](bugs/n15-changed-payer.md#why-no-fix-can-be-whole)), and a token is good at one outpost.
The folder is all that catches a row which moves between them. It also knows the runs that the fourth release began, and lists the references that have left a sheet.

## What a second model tried

It worked on real processes, as a clerk and an accountant, and the sections above have what it changed there. It also found these, which are fixed:

- A file that was cut just after an amount lost its `original_key` or date to pay, and was paid. Seven layouts are now cut at every byte.
- One row with an `original_key` kept the references of its whole batch out of the ledger. A sheet now has keys in all rows or none.
- A restore that lost a key lost its reference too, and a changed payer paid again. That now stops as `possible_duplicate`, for the 5 days that a search covers.
- With a real network's admin folder, every sheet would wait 3 s for other planets. This was read from the code, and not timed.
- The alert for a filling disk stayed silent for one small disk among three.
- Names differed by control characters, Arabic's stretching stroke, and spaces around a hyphen.

These held: a rolling upgrade from 6cd1a65 with old and new commands, references in a backup, and `original_key` with `--atomic`. Of 148 re-saved files, none was misread.
In 169 random periods, opening balance plus statement was the closing balance: by acceptance and by stamp, at home and elsewhere, under load, with a lead and in a blackout.
Their bounds were entries' own times, and a nanosecond either side. Settlements and the history agreed with the exported entries.

Still paid: a date with no year or no format under an unknown heading, and statuses in languages that the lists lack. A third model judged these the limit of any word list, since the sheet's own columns are paid as written. The guide says so.

A file that mixed `1,350.00` and `1.350,00` could be cut to `1.35` unnoticed, because the row before vouched for the decimal mark. That was a guess, and it went. Unless commas part the cells, a last amount
from 1 to 999.99 with no line end now needs a total. Between commas only `1.350.000` can be cut that way. Doubting every such file would stop each hand-written one that ends in `310.00`,
so it is doubted only if an earlier amount marks thousands with points or cents with a comma.

That still paid 1.35 for a first row of `1.350.000`, or for one after `950`. So the burden was turned round: between commas, such a last amount needs a total unless an earlier amount has a decimal point, and after such an amount `1.350.000` is refused.
No cut inside an amount of a file that can be paid now pays another sum, which a test shows for every pair of nine spellings. A file that would be refused whole can still be cut to one that is paid, as `1.35E+6` can.
Only a total for every file without a last line end would stop that. It was not built, since a well-formed file needs no total, and RFC 4180 makes that line end optional.
