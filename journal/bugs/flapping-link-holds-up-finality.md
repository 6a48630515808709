# A link that flaps in some rhythms holds up finality for hours

**Open.** Found by a model, in the log of `TestFullFlap`, which limits only the time of the whole catch-up. In four of its 24 cases on the reference link, the slowest stream had at most 5% of its backlog in order
after three quarters of the time. Shards arrive throughout, and those catch-ups end within their limits. It was seen in the link simulation, and not tried on real processes.

| One way, lit and dark, in minutes | Longest standstill | Live p99 | Whole catch-up | The same three on 3c9c54b |
|---|---|---|---|---|
| 7 and 4 | 167 | 103 | 246 | 128, 49, 280 |
| 15 and 7 | 132 | 136 | 226 | 89, 226, 266 |
| 30 and 14 | 152 | 148 | 223 | Not run |

So the third release has it too. Its catch-ups are longer, but its standstills are shorter.

**Cause,** a guess. News of a loss is a fixed time late, so on a link that flaps in step with that time [the top-ups of the same few groups fall into the dark again](../groups.md#order-on-a-flapping-link).
A round trip of 44 minutes is a whole number of these three periods. The echo that should break that begins only with the fourth attempt.

**Tried.** Echoing sooner doesn't cure it, so the guess is at best a part of the cause. From the third attempt the three standstills were 136, 132 and 108 minutes. From the second they were 90, 96 and 109,
and the catch-ups took 5 to 14% longer. Live p99 was no better with either. Neither change was kept.

**Test.** `TestKnownIssueALinkThatFlapsOneWayHoldsUpFinalityForHours`.
