# When a credit became spendable

A model wrote this entry.

## The problem

A statement showed when a payment was accepted, but a payee's wait ends when the money can be spent. That moment is local to the payee's home, so no entry
can carry it. It can't be worked out later either: it depends on when links were dark.

## The options

| Option | Cost | Verdict |
|---|---|---|
| A time for each credit | 2 bytes or more each, beside 4.9 for the whole history, and a new file to snapshot, ship and restore. An advice clears credits whose entries aren't there yet | Not built |
| The frontier, sampled every minute | 5 million samples in ten years | Not built: it needs a file too |
| Each replica notes it by itself | Nothing replicated | Replicas would give different answers, and a wiped one none |
| Spans of stamps, each with the range of its times and the range of its waits | 40 bytes a change of pace, and 16,384 at most | Built |

Credits clear in the order of their stamps, so only the movement of one stamp has to be kept, or one for each stream with credit on arrival. While the frontier keeps pace with
the clock, the waits in a span are alike. When it jumps, the times are. A span grows for as long as either range is within a minute, or a twentieth of the wait, but at least 10 s.

| In the package's tests | Spans | An answer is late by at most |
|---|---|---|
| A steady day, with 20 s of jitter | 1 | 25 s |
| 100 daily passes, each with a catch-up of two minutes | Under 4.5 a day | 1 min |
| 110 daily passes, each with a catch-up of four hours | The bound | 5 min |

## Keeping it true

The field is `spendable_by`, and not `spendable_at`. I first planned a lower bound too, but an advice reaches accounts at different times, and a restored outpost doesn't know what
its lost life had cleared. An upper bound stays true in both cases, and when spans are joined.

- A restore takes unspent credits back, so the record is cut back with them.
- Nothing is recorded while the clock is in doubt, since that clock may be early. Those credits get the time at which the doubt ended.
- Credits from before the record began have no time. The upgrade's time would be true, and useless.
