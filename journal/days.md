# Closing a day in the dark

Written by a model.

## The problem

A statement of a period is booked only once the period is final. For the two weeks of a conjunction, every statement on Mars stayed `PDNG`, even for local payments.

## The choice

A close names a prefix of each stream, and a day is the entries between two such cuts. The books of a period already worked between two cuts, so a day needed no new index and costs what a period does.

| Question | Chosen | Rejected |
|---|---|---|
| How is a close written? | One readable entry for each stream, the own stream's last | One entry. The counts, incarnations and chains of even six streams pass a memo's 140 characters |
| Are those entries an atomic batch? | No. A close without its last entry counts for nothing | A batch. A restore makes batches again only as payments |
| What follows a superseded day? | The next day books from the last close that stands | Booking from the restore's cut. The survivors would then be booked only in a statement that can no longer be given |
| Is "superseded" stored? | No. It follows from the named incarnations and the restores | A flag, which every way to rewind would have to set |
| How is a repeat harmless? | The call names its day | A key. A restore loses keys, and the day's number needs none |
| Who closes at a fixed time? | The leader proposes it, and the ledger ignores it if a day has been closed since that time | A field in every step |
| Money in transit | Worked out from the two sums as a statement is read | Entries, of which a blackout could need three million a day |

In a day's books the lines in transit are two fields of each account, and the command line makes them lines. As entries they would have needed a second pass over the balances.

A close that a restore makes again from a last disk keeps its memo. If the entries before it were made again too, they have new ids, and the close reads as superseded.

The first close books the whole history, which on an old network is a long statement. Starting from opening balances instead would have left those entries booked on no day.

## Measured

The figures are in [positions](positions.md#measured), since one benchmark gives both.

## Review

By another model, on real processes. Earth and Mars were both restored from old backups, while a narrow link had brought Ceres a close of Mars's but not the entries of Earth's that it booked.
The day was superseded, and the next one booked the survivors once. But its statement failed with `no_majority`, which tells a client to try again. The replica took `ErrRestored` for trouble of its own, as it had for any later page after a restore. It is now `history_changed`.

Five restores from a last disk, and a `day_close` through a failover with leads, kept the books. None of those left the close itself to be made again, so that case has a test in the simulator.
A close now also carries over the booking of a stream that a restored outpost has yet to learn of. That came from reading, and has no test.
