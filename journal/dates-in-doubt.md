# Dates in doubt

A model wrote this.

**The problem.** After a long power cut in a blackout, an outpost can't tell a clock that is behind from machines that are fast ([why](bugs/reboot-dates-payments-early.md)). It keeps its own time, which is safe,
but its payments got early dates with nothing to say so. Periods that lacked them were called complete, and a feed that began at the true time missed them.

The dates can't be mended. The assumption that could go was that a date is always known.

## Saying so

Each command of batches, and each step, has a bit for whether its reading is in doubt. A control that began the doubt was the first idea, but the first payment after a reboot can be ahead of it in the log.

A marked entry is in the history hash, so it is the same everywhere and outlasts any restore. It gives a span's start. The end had two options:

| Option | For | Against |
|---|---|---|
| An entry that ends the doubt | Exact, and the same at every outpost | A kind with no account, which every reader of the history and the checker must learn, and which a tail must make again |
| **The next unmarked entry or trusted clock reading** | No new kind. Any such time is a true bound | An outpost that heard nothing for a week after the end shows a later end than the home does |

Sending a frozen clock while in doubt would have needed no change on the links. But two outposts in doubt must still pull each other's clocks, or finality waits for the difference between their cuts.
So a watermark has a flag: its clock pulls, and completes no period.

## When the doubt ends

An earlier rule took a rebooted clock as sound if no majority contradicted it. With one machine down and one slow, that revived tokens. Now a majority must bear it out, and the ledger remembers
the doubt through restarts. That is the memory which [the earlier note](bugs/one-slow-clock-after-power-cut-revives-token.md) lacked. A clock that ran all along keeps the lenient rule, so one fast machine still stops nothing.

If the machines are wrong, only other outposts can end the doubt. One reading is not enough, since a relay repeats old ones and a paused machine finds some in its socket. They must keep coming for a minute with
the machines' lead unchanged. Taking them from the committed state looked simpler, but a replay of the log would then have vouched for any clock.

**Costs.** Only the leader hears those readings. While an outpost's machines are wrong, a new leader marks its payments until it has heard a peer for a minute.
If the whole network loses power for over an hour, no outpost vouches for another, and an operator must accept one clock.

**Tests.** `sim.TestDatesAreInDoubtAfterAPowerCutInTheDark` and those after it, `cli`'s script `doubts`, and `replica.TestATokenIsDisputedWhileTheClockIsInDoubtAndTheMachinesDisagree`.
They replace three tests of known issues. Two of those required a true date, which no rule can give, and the new ones require the mark, the span, the open period and the feed.

## What a second model tried

| Attack | Outcome |
|---|---|
| A power cut of the whole network, with slow disks and outposts that start minutes apart | **Wrong in 5 seeds of 24.** Each outpost may send its last reading from before the cut as it starts. Two of those passed for readings that "keep coming", and the outpost then vouched for the rest. Payments were 3 hours early with no mark. One outpost's readings must now keep pace with the uptime for a minute. With quick disks no seed showed it |
| A wrong time is accepted, and the whole network restarts while its clocks are over an hour ahead | **Still in doubt after 50 hours.** No machine bore the clocks out, clocks in doubt don't count as heard, so none slowed, and `clock accept` was refused. It now ends that doubt, and moves nothing |
| `history` of a period that a span overlaps | It left out marked entries from before its start, and said nothing. It now names the span |
| A feed whose start follows a cover that follows marked entries | It missed them. It now goes back to every span that overlaps it |
| On real processes, on a busy host: three stops and starts with failovers, a cut of the whole network, and an upgrade beside the release before | No false mark, the marks and spans were right after the cut, and no extra field was made until the last outpost had moved |

Not tried: a disputed token on real processes. Only an emulated network can have a wrong clock, and it judges tokens by the host's.
