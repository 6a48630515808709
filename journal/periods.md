# Periods by acceptance time

## The problem

An outpost that has promised a planned conjunction stamps all its entries just after the promise's
end. Periods went by stamps. So a Mars account that began with 1500.00, took 4.00 and paid 700.00
during the blackout had neither entry in that day's statement, and `balance --as-of` that evening,
once it could be answered at all, gave 1500.00 where the account had held 804.00. A month's books
would have moved up to 30 days of Mars's payments into the next month. The script `periods.txtar`
repeats the case on real processes.

## Finding the entries

| Option | Outcome |
|---|---|
| Widen the period by the longest promise, and filter | Rejected without building: it reads up to 31 days of entries that it doesn't want |
| An index by acceptance time | Rejected without building: it adds a stored format, and work to every payment |
| Binary search in each stream | Chosen |

An entry's acceptance time is its outpost's committed clock reading, which never falls. So what was
accepted by some time is a prefix of each stream, and the reads already worked from a count for each
stream. No stamp is below its acceptance, so the search starts at the count by stamp, and without a
lead or a promise it ends in that block.

Those prefixes are not a prefix of the history. A settlement could therefore not be the difference of
two stored points. But each row of a point's sums depends on one stream only, so each row is taken
from the point that suits that stream. Settlements by stamp and position now use the same code.

## Counting what is pending

A past balance counts pending entries, since refusing until they are final would refuse for the whole
blackout. A settlement counts only final ones: pending entries have no stored sums, and there may be
480 million of them.

Our first past balance went forward from the last stored balances, as the one by stamp does. That
start is at most two million entries back for a final point, but for a pending one it is the start of
the blackout. It now goes back from the running totals when that is shorter.

| With 1,000,000 entries pending over 200 hours, in memory | Forward only | From the nearer end |
|---|---|---|
| Balance 3 hours back, of an account that is in every entry | 83 ms | 0.8 ms |
| The same, of an account that is in none | 0.2 ms | 0.02 ms |
| A statement's page of 50, from the middle | 0.1 ms | 0.1 ms |

The worst case remains: the middle of a long blackout, for an account that is in most blocks. It
reads half the backlog, which at that rate is about 20 s for 480 million entries.

## Knowing that a period is complete

We first thought that the frontier would do. It doesn't: Earth finalizes past the day while Mars, in
the dark, is still accepting that day's payments. A watermark bounds stamps only.

| Evidence that a stream has nothing more before a time | Verdict |
|---|---|
| A held entry accepted later | Sound, but a quiet outpost gives none |
| Its watermark, less the longest promise and lead | Sound, but 31 days late |
| Its watermark, less the lead in its news | Unsound under a promise, or just after the lead is raised |
| The clock and count in its news | Unsound: that clock is read after the count, and entries can fall in between |
| The clock reading that travels with each watermark | Sound, since it is committed with the count |

Reads use the three sound ones. Format 2 kept the last in memory only, and we thought that harmless, since it
never called a period complete too early. But a replica that restarted in a blackout called a final period
open again, for as long as the blackout lasted. It could happen with no restart too: only the newest reading
was kept, and it was useless while it counted an entry that had not arrived.

| Where to keep the reading | Outcome |
|---|---|
| A file beside the log | Rejected without building: replicas would still differ, and a rebuilt one would have none |
| In the step, and beside every waiting watermark | Rejected without building: 32 more numbers for each stream in every digest, to gain only what held entries already show |
| In the step, keeping the highest usable reading and the newest waiting one | Chosen, from format 3 on. It costs 9 bytes for each watermark in a step |

A promise's reading is left out, as its count is older than its clock. A closing drops the reading of the stream
that it cuts, since the restored outpost's clock may be behind it. Until an outpost is in format 3 its replicas use
the readings in memory, or a quiet peer would keep every period open during an upgrade.

By stamp the watermarks are all the evidence that is needed. The command line used to find that out by asking for a balance
at the period's end, which left programs without it. It is now the statement's own `coverage`.

`TestReadsByAcceptanceAgreeWithWhatBecomesFinal` reads random periods while leads change, promises
are out and entries wait behind gaps, and holds each answer to the history that results.

## The API

`time` in a bound still means stamps, since programs rely on it, and `accepted_at` is new. Only the
command line's default changed. The history has no such bound: it is in order of stamps, and an
auditor's hash needs an unbroken run of it.

## A period that ends before it starts

Only the command line checked, and only bounds of one kind, so the API settled such a period as zero and final.
Refusing every start after the end would have broken readers of the history, which ask for the position after
their last to learn that they are done. That start stays good in the history, and against an end that is a time.
Refusing mixed bounds would have been simpler, but those readers send them too. So a position is compared with a
time by its stamp. This also refuses an odd period that can have entries: one that starts at a stamp later than its
end by acceptance.

## What a cursor belongs to

A cursor was only a count for each stream. Given to another account or network it was valid, and skipped all
before it. A statement's `next_page` had no period, so sent alone it ran on to the account's opening.

| Option | Outcome |
|---|---|
| One hash of all that the cursor belongs to | Rejected: it can't say what differs, or give a page its period back |
| A signature | Rejected: the danger is a mix-up, and a forged cursor shows only what the token may read anyway |
| A label in front of the old cursor | Chosen. The ledger's code for places is unchanged, and an old cursor is one with no label |

A page of a statement or a search stops at what its outpost holds, so its label names the outpost. A feed waits for what
is missing, so its cursor means the same everywhere, and we left it free to move. Labels wait for format 3, because the second
release refuses any extra byte and a client may go to any replica. An old cursor can't be checked, but the next one has a label.
`TestUpgradeKeepsCursorsGood` moves a feed and a statement among replicas of both releases.

## One meaning for a bound in time

A model made this change and wrote this section. `--as-of T` included T and `--until T` left it out. Dates are rounded to 250 ms,
so at peak about 100 payments bear the date of every midnight, and an opening balance plus a statement was not the closing balance.

| Option | Outcome |
|---|---|
| Include T in `until`, and leave it out of `since` | Rejected: a month would run from just after one midnight to the next, and every export made so far would change |
| Finer dates | Rejected: it costs bytes on every link, and only makes the clash rarer |
| Leave T out of `as_of` | Chosen. A time then always stands just before the entries that bear it. Only a program that passes an entry's own time sees a change |

`--since 2027` was read as a position with no word. Refusing numbers that look like dates would break an export that resumes at such a
position, and a list of date shapes would miss some, such as 010327 or Unix seconds. So every number of four digits or more gets a note on standard error.
