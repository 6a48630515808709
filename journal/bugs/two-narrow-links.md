# One stream gains nothing in order for a while, with two narrow links

**Open.** Found by a model, in a benchmark. With both of Mars's links back at 250 kbit/s, none of Earth 1's entries came in order for 14 to 19 minutes, where the test allows 10.
`TestKnownIssueFinalityStandsStillWithTwoNarrowLinks` shows it.

**Cause.** A trace shows both links full of groups that Mars lacks, all the time. There are two kinds of wait.

- **The first light time.** A sender learns that its link is back 22 minutes late, and is then at some point of a lap round its backlog. What it sent meanwhile is kept, but need not be the oldest.
  If it repeated only the oldest *w* minutes of the backlog instead, the first entry could take *w* minutes, and nothing new would come for the other 22 − *w*. So one of those waits is 11 minutes
  or more, and the rest of the light time would be wasted.
- **Later.** A stream advances a group at a time. A group of 256 blocks takes 2.6 minutes of such a link, four streams take turns, and the newest groups go ahead as urgent.
  Finality needs all four streams, and once the senders know, it stands still for 8 minutes at most.

**What failed.** Groups were sized by the network file's fastest link to the far end, which gave 64 blocks here. Minutes over four seeds:

| Blocks | The test's figure | The same, once the senders know | Finality, once they know | The catch-up | A catch-up at a twentieth of the rate |
|---|---|---|---|---|---|
| **256** | 16 to 19 | 11 to 16 | 8 | 106 to 109 | 148 to 151 |
| 64 | 12 to 25 | 5 to 8 | 5 to 7 | 107 to 109 | 164 to 174 |

That gains finality two minutes, doesn't touch the first light time, and costs a very slow link 15%. It was taken out.
