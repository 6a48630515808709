# Holds, refunds, cancelled keys and closed accounts

A model wrote this.

**The problem.** A shop that built these from plain payments saw a capture and a void both succeed, refunded 60.00 of a 45.00 sale, and trapped a wage in a frozen account.
The hard part is a restore, which can keep an entry without its key, drop it, or make it again under a new id.

## Where the state lives

These options were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Why not the others |
|---|---|---|
| A hold's sum | An extra field, with an amount of 0 | Every sum of the history, the assembly included, moves an entry's amount. A test of the kind there would cost ordinary payments time |
| What an ending says | The hold's id, sum and expiry | With the id alone, a rehearsal and a rewind would need every open hold in memory |
| Whether a hold has ended, and what has been refunded | A list in the calendar, by the entry that is named | The key tables are quicker to search, but the end of a tail reassigns their serials, and records that were put meanwhile would name other entries |
| Expiry | One entry for each hold | One entry for all that is due needs the two-pass rehearsal of dated payments, and statements would not show the end |
| A cancelled key | A refusal with no fingerprint | An entry would outlive its key in a restore, but would put the key's text on every link |
| Forwarding | Whatever is available, in a sweep of 1,024 accounts a step | A hook in each way that money becomes available would touch the path of every credit |
| What a limit counts | The UTC day, from when the limit was first set | Counting the whole first day means reading a busy account's day of entries while payments wait |

A tail that is made again is checked only for its accounts and its money. Checking limits and closed payees again would strand acknowledged payments, since dates and knowledge have moved on.

## What went wrong

- **The simulator ran out of memory.** Making a tail again appended the request that stood in for a hold's check of funds, and not the hold, so it never advanced. A directed test now covers both ways of making a tail again.
- **A refund can name an id that no longer exists,** if the payment was made again from another outpost's last disk. The refunder's home matches the two by number, allowing for covers.
- **The guards of lost keys first included the id that a request names.** A restore can change that id, so they now leave it out.
- **Each refund read all earlier ones of its payment,** which is quadratic. A payment now has at most 1,000.
- **The checker raised four kinds of false alarm.** It didn't know that a lost credit can be a forwarded one, that a forward can spend a lost credit, that a closing can name an account whose opening is lost, or that a refund's payment can be lost with the closing that named it.

## Speed

[Beside the fourth release](limits-kept.md#a-conjunction), an ordinary payment costs the same in a batch, and perhaps 2 to 12% more alone.
This feature's commit by itself costs nothing that five runs in turns could show. A lone payment took 1,915 to 2,340 ns before it and 1,945 to 2,360 after, and one in a batch 853 to 991 and 870 to 1,004.

In three runs of bf84ab4 on a quiet machine, a million holds were placed at 57,000 to 65,000 a second, and expired in 9 to 13 s. The slowest acknowledgement meanwhile took 24, 24 and 241 ms.
Sixteen callers captured only 580 to 777 a second among them.

The figures below are single runs of `trial.BenchmarkAMillionHolds`, with three replicas and the client on three cores of a very busy machine.

| With 100,000 holds | All expire in, s | Acknowledgement meanwhile, p99 in ms |
|---|---|---|
| Each expiry searched the calendar and read its block, 256 to a step | 17.0 | 87 |
| The calendar has the hold's fields, and one search serves 1,024 numbers | 2.1 | 35 |

The second row also stopped interning a whole block's extra fields to read one entry. That was not timed by itself.

With a million holds among 60,000 accounts, the largest replica reached 434 MiB. Holds were placed at 15,000 a second, and the 950,000 that were left expired in 19 s, with acknowledgements at 40 ms at p99 and 60 at worst.
Captures in random order ran at 570 to 1,100 a second in these runs, and no change moved that beyond the noise. A profile gave 62% of a replica's CPU to decoding the calendar's pages, though that replica was idle two thirds of the time. The next section but one has the cause.

## Checks

40 seeds of `TestRandomShops`, and 120 each of `TestRandomShopRestores` and `TestRandomShopCovers`, lost 51,189 entries, made 306 again and needed 156 covers. Two failed on the checker's last two false alarms, and pass since.
Those runs came before the change to expiry above.

| Planted bug | Runs that failed |
|---|---|
| Earlier refunds are ignored | 6 of 6 |
| Entries that come back from peers are not booked | 5 of 6 |
| The rehearsal ignores holds | 2 of 6 seeds that were picked for their losses |
| A lost key is called cancelled | 1 of 6 |
| A tail's entries keep the old ids that they name | The directed test |

## A second model's tests

Another model then tested this on real processes.

**One request could halt the old replicas in a rolling upgrade.** A hold, or any other new request or dated payment, was proposed in format 5 and rejected only as it was applied. By then it had raised the outpost's format. The leader now turns it away before the log.

**Captures were slow because the benchmark had 16 callers for them,** and 256 for holds. Both took about 17 ms a call on that machine.

**A flood of refunds did hold up other payments.** Each old payment costs every replica a block to decode, but a token was charged as for a payment. The service now times its own look-up, and lets a token have 2 ms of those in the log.
These are single runs of `trial.BenchmarkAHolderBesideAFloodOfSequels`, with 256 callers and everything on three cores of a busy machine.

| Flood | A holder's median wait before, ms | After | The flood's rate before, a second | After |
|---|---|---|---|---|
| Payments | 3.3 | 3.0 | 38,600 | 39,500 |
| Captures | 17 | 3.8 | 3,970 | 2,040 |
| Refunds among a million payments | 20 | 6.1 | 480 | 260 |
| Refunds of one payment | 33 | 5.0 | 2,840 | 1,060 |

A higher cost in the tokens' turns was weighed on paper. Heavy tokens don't yield to each other, so it would not have protected a busy gateway.

**`FindPayments` showed a dated credit to its payee** before the release. It now leaves that out.

**Open holds have a list in the calendar,** by account and then expiry, so a listing never reads those that have expired.

**Three of the checker's excuses were too wide.** After a restore it skipped expiry times for ever, and limits for a day. It now skips only the entries that were made again, or one day in `verify`, which can't tell those.
A refund could name any lost id, and a hold any account that was never opened. Both must now be another outpost's.

These held:

- Restores from the vault, a last disk and an old backup, and racing tills through failovers. Both are tests in `internal/cli`.
- Twelve kinds of token on one hold, and a limit against holds, withdrawals, dated payments, an atomic sheet and a closing.
- Closing under advices, credit on arrival and dated credits, and three accounts closed in a ring during a blackout.
- A feed of one entry a page, across releases and a restore that lost some of them. It gave each credit once.

## Left to do

- A snapshot rewrites every held sum, closed account and limit, and a row stays in memory once an account has had one.
- Those rows are counted in the memory budget, but the other parts' leasts leave no room to reserve them any.
