# Finalizing between passes

With Mars booked for 8 hours a day, a payment on Earth waited a median of 4.4 hours to be final, and up to 16.4. A planned conjunction
removes that wait, but an outpost holds only 16, and each has to be typed in. Every gap also looked like an outage. The measured
table is in [docs/waiting.md](../docs/waiting.md#favoring-an-outpost).

## Where the promise comes from

Only the last of these was built and measured. The others were rejected on reading the code.

| Option | Outcome |
|---|---|
| Turn the gaps into conjunctions as the plan is loaded | Thousands of them in state that every step hashes, and a replaced plan must find and cancel its own |
| Have the leader enter each conjunction just in time | A conjunction means that all of an outpost's links are dark, and estimates rely on that. In a gap, Mars may still be in touch with Ceres |
| Work it out as each step is applied | Every later release would have to find the same routes, and measured delays could not be used |
| The leader puts a lead and a promise in each step | Two bytes a step when there is neither. Nothing is kept between steps, so a new leader needs no handover, and a cleared plan leaves nothing to cancel |

The operator names the outpost to favor. Taking the first in the network file, as `up --leads` does, would be wrong without a sign for a file in another order.

A promise follows the route to that outpost, and not one link. So an outpost behind a relay promises across the relay's gaps too, and one that has a detour only raises its lead.
The plan's lead is kept beside the operator's, and the higher counts. Overwriting the operator's would have lost it when the plan was cleared.

## The notice and the drain

In the 30 days of the CCSDS DTN reference scenario for Mars (version 1.0.1, CC BY 4.0), the downlink passes that took place started on time and
ended at most 4 minutes early. A conjunction's notice of 10 minutes covers that. No drain helps when a pass doesn't come at all.

A conjunction's drain of 4 hours would be half of a pass. The default here is 15 minutes, for a station that is slow to lock on. It is a judgement, as
the scenario has no late pass. The backlog gets an allowance of its own, since 16 hours of Mars's peak need 76 s at 2 Mbit/s and 25 minutes at 100 kbit/s.

The favor added 16 minutes to the mean wait of Mars's payments at Earth, and 47 minutes at Mars. It took Earth's from 5.7 hours to 17 seconds.

## Telling a gap from an outage

The plain rule is that an outpost is overdue once its next announcement should have arrived by the plan. But a pass that ends 6 minutes early then makes the whole
gap an outage, and pages someone for 16 hours. Muting alerts during gaps has the opposite fault, as a missed pass shorter than the threshold is never reported.
So silence is counted in booked time, which stands still in a gap and adds up over missed passes. On a route with relays, the shortest contact counts.

A test of a missed pass found that an estimate which was called a lower bound was 0.4 s later than the truth. It included the 5 s for handling, which a silent outpost no longer gets.

## Limiting a promise

One wrong digit in a plan made a gap of a month, and Mars promised all 30 days. The load printed the longest gap, but only afterwards,
and it missed the gap before a plan's first contact. Only the last of these was built.

| Option | Outcome |
|---|---|
| Cut each promise to two days as it is made | The wrong digit still costs Mars two days, and a real conjunction stalls Earth from the third. The limit must also travel in the plan, which an outpost of the second release can't read and wouldn't obey |
| Refuse the plan as it is loaded | Nothing is lost, the message names the gap, and no format changes |

A refusal is a limit only if no replica later promises more than was worked out. Two things could: a measured delay that makes a route miss a relay's pass, and
the allowance for a backlog, which could double the gap if a rate was mistyped. So the leader cuts each promise to a figure that depends only on the plan and the network
file, and the load takes the largest of those figures. The allowance is now at most 4 hours, a conjunction's default drain. With the old bound, a gap of a day would have counted as two.
An outpost of the second release keeps the old allowance, and a plan that was loaded there was never checked.

The preview is a call of its own. As a field of `LoadContacts`, a replica of the second release would have ignored it, and loaded the plan before the question was asked.
