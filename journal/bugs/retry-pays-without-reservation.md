# A retry of refused rows paid after its reservations were given up

**Found by** a tester, a model. A command had rows refused, and was still running. The same run was started with `--retry-refused`, found the reservations held by its own run, and was held up.
The first command ended and gave them up. Another run paid the rows, and so did the retry: 300.00 for a sheet of 150.00.

## Cause

A command could rely on a reservation without leaving a trace in it. Whoever gave it up had to guess which keys such commands might send, and three fixes in a row each added a guess.

## Fix

The invariant: **a command sends a key only after it has itself signed the reservation, and a reservation is given up only when no key of any command that has signed it can still pay.**

A reservation's keys are now a log, in which using a key up is a compare-and-swap. Every command appends a line that names its rows. Giving up is a line too, so it fails if anybody has signed since the writer last read.

| Who has signed since it was free | Giving up | Why no key can pay |
|---|---|---|
| Only this command | At once | Each of its rows was never sent, or has a recorded refusal of its own key or its atomic batch's. Otherwise it cancels, as below |
| Other commands, for rows of this sheet | It reads, cancels each row's first unused key, and then writes | They checked before they signed, so their keys are no later than the cancelled one |
| A command with a twin row that this sheet lacks | Never: it lapses | |

The other paths were checked against it. A payment never moves to another key within a command. Each period has its own log, and a command pays only under the one that it signed.
A line whose answer was lost counts as another command's. A line that arrives late lands only if nothing has changed since it was decided. Rows that are allowed as duplicates are not reserved, by request.

## The same mistake elsewhere

- Twins share a reservation. A rerun without one of them gave it up while that twin's payment was on its way.
- A term ended at the very moment when a run two periods later could begin, and `not_after` is checked before a batch is committed. It now ends an hour sooner. The seeded test found this, on its model's still clock.

## Tests

`payrun.TestARetryKeepsTheReservationThatARefusedCommandGivesUp` and `TestAReservationIsKeptForATwinThatHasLeftTheSheet` fail without the fix, and the tester's script now pays 150.00.

`TestInterleavedCommandsPayNoRowTwice` interleaves the calls of plain, retrying and atomic commands of three runs, with cuts, late batches, lost answers and the ends of periods.
It runs 12 seeds at a real outpost and 3,000 at a model of one. The old code paid twice at the model's seed 55. The new code passed 100,000 seeds once.
Each of five rules was taken out in turn, and it failed every time, by seed 1,485 at the latest.

## Weighed

Cancelling the next key after ordinary refusals too, as the tester suggested, leaves a gap: a retry that checks between the cancelling and the giving up uses the key after that.
Binding a reservation to one key is simpler, but twins have several.

## Cost

A rerun writes one more line for each row that its run still holds, which counts against its token's share. Twins take two lines. A first run makes the same calls as before, and a refused atomic one fewer. It was not timed.
