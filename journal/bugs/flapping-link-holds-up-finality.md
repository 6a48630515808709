# A link that flaps in some rhythms holds up finality for hours

**Mended for steady rhythms** by [predicting them](../one-carrier.md). Found by a model, in the log of `TestFullFlap`, which limits only the time of the whole catch-up. In four of its 24 cases on the reference link, the slowest stream had at most 5% of its backlog in order
after three quarters of the time. Shards arrive throughout, and those catch-ups end within their limits. It was seen in the link simulation, and not tried on real processes.

| One way, lit and dark, in minutes | Longest standstill | Live p99 | Whole catch-up | The same three on 3c9c54b |
|---|---|---|---|---|
| 7 and 4 | 167 | 103 | 246 | 128, 49, 280 |
| 15 and 7 | 132 | 136 | 226 | 89, 226, 266 |
| 30 and 14 | 152 | 148 | 223 | Not run |

So the third release has it too. Its catch-ups are longer, but its standstills are shorter.

**Cause.** News of a loss is a fixed time late, so on a link that flaps in step with that time [the top-ups of the same few groups fall into the dark again](../groups.md#order-on-a-flapping-link).
A round trip of 44 minutes is a whole number of these three periods. In a trace of the second, dark from minute 15 to 22 of every 22, Luna's oldest group was sent at minutes 15, 60 and 105, each time into the dark.
A part got through at 110, and the next top-up left at 154.

**Tried.** The echo that should break the step begins with the fourth attempt, but echoing sooner doesn't cure it. From the third attempt the three standstills were 136, 132 and 108 minutes. From the second they were 90, 96 and 109,
and the catch-ups took 5 to 14% longer. Live p99 was no better with either. Neither change was kept.

**A fix to try.** Spread the oldest groups' top-ups over a whole period of the link, or time them by its known rhythm. Either changes every troubled catch-up, so all the full-size tests would have to be run again.

**Test.** `TestALinkThatFlapsOneWayKeepsFinalityMoving`.
