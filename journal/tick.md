# The tick

## The problem

A time of acceptance was kept to the millisecond. At 400 payments a second over five streams, the gap between
two entries of a stream is a random number of milliseconds, and no model can predict it. It cost about half a
byte of the 4.79 that a payment took, or 16 of the 169 minutes of a full catch-up. Nobody reads those digits.

## Options

| Option | Result |
|---|---|
| A tick of 100 ms | 0.05 to 0.07 bytes more than 250 ms ([codec-habits.md](codec-habits.md)) |
| **A tick of 250 ms** | Below |
| A tick of one second | An estimated 1.4 minutes off the catch-up. An entry can wait a tick for other outposts' watermarks, which would add up to 77% to Luna's 1.3 s |
| Sorting each tick's entries by payer | An estimated 12 minutes off. But a number is given when a payment is acknowledged, so either acknowledgements wait for the tick to end, or ids change. At 60x that wait would look like 4 ms, which hides its cost. Not built |

`bench codec`, bytes a payment, with the tick as the only change:

| Traffic | 1 ms | 250 ms |
|---|---|---|
| The reference workload, 50 million, a fresh seed each | 4.79 | 4.25 |
| Real invoices | 6.40 | 5.89 |
| Real categories | 2.33 | 1.96 |

## Where it is rounded

Only the reading that goes into a command is rounded, by the leader. Replicas apply whatever reading a command has, so the tick
needs no format, and two releases can share an outpost. Contact plans and the genesis keep their milliseconds.

Rounding down could put the first payments before the genesis, at which the opening balances were accepted. Reads by acceptance
count on those times never falling within a stream, and an unset clock is known by reading exactly the genesis. So rounding stops there.

The tick shrinks by fives until it is below the shortest link's delay, so it never doubles the wait between two close outposts.
The price is that one short link makes every stream's times finer, the far ones' too.
