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

Reads use the three sound ones. The last is kept in memory only, so a replica that restarts during a
blackout falls back on the others, and may call a period incomplete that it had called complete. It
never errs the other way. Replicating the reading would have changed the log's format for that alone.

`TestReadsByAcceptanceAgreeWithWhatBecomesFinal` reads random periods while leads change, promises
are out and entries wait behind gaps, and holds each answer to the history that results.

## The API

`time` in a bound still means stamps, since programs rely on it, and `accepted_at` is new. Only the
command line's default changed. The history has no such bound: it is in order of stamps, and an
auditor's hash needs an unbroken run of it.
