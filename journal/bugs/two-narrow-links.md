# One stream gained nothing in order for a while, with two narrow links

**Found by** a model, in a benchmark. With both of Mars's links back at 250 kbit/s, none of Earth 1's entries came in order for 14 to 19 minutes, where the test allows 10.
A trace shows both links full of groups that Mars lacks, all the time. There are two waits. The one after the senders know of the return is fixed. The one before is open.

## Once the senders know

**Causes.** Neither is "oldest first".

- A group of 256 blocks takes 2.6 minutes of such a link, so a weave held three groups, for four streams. A stream that missed a weave waited for two, or 16 minutes.
- Any group within 256 blocks of its stream's end was urgent, in case it held lost live entries. After a blackout those are plain backlog. They took two of the three places in both links' weaves for
  six minutes, ahead of the oldest entries. On a link at a twentieth of its rate they did so for hours.

**Fix.** Groups are halved, down to 64 blocks, until one of each stream takes at most 4 minutes of the far end's fastest link. The network file gives that, so all senders still cut alike. And what waited through a
blackout of over a round trip is not urgent, as was already so for a planned gap.

An earlier attempt sized groups by the link alone, which cost a very slow link with one stream 15%, and was taken out. Counting the streams leaves that link as it was.

Smaller groups made an old weakness reachable. A receiver keeps 1,024 groups, and dropped the one that had waited longest for a shard. A sender that gets no reports, and has more groups than that, would find
each dropped just before its next turn. Now those that are nearest to whole stay.

**Tests.** `TestFinalityKeepsMovingOnTwoNarrowLinks` has the old test's network, seed and limit, and counts from a round trip after the return: 16 minutes before, and 5.4 now.
`TestWhatWaitedThroughABlackoutIsSentOldestFirst` and `kept.TestSomeGroupsFinishInLapsOfTooManyGroups` have the other two changes. Each failed without its fix.

**Cost.** It is on a catch-up's path. Smaller groups need more margin: in two seeds that catch-up took 105.7 and 106.8 minutes, where the first had taken 105.7. The reference network's groups are as before.
Senders on different releases cut a narrow link's backlog differently, so during an upgrade two such links may send some of it twice.

## Until they know

**Open.** `TestKnownIssueFinalityStandsStillUntilSendersKnowOfAReturn` is the old test, unchanged but for its name, and takes 19 minutes. It is not peculiar to narrow links, or to two.

A sender hears that its link is back after a light time, here 22 minutes. Whatever the design, it chooses those 22 minutes of datagrams without knowing when the first of them will get through. Ours goes round its backlog,
so all that arrives is new and is kept, but need not be the oldest.

| A sender that can't know | Longest wait for the first entry | The link wasted, of the first 22 minutes |
|---|---|---|
| Any that repeats nothing within a light time, as ours | 22 minutes, if the link returns just after the oldest entry has left | None |
| One that repeats only the oldest *w* minutes of the backlog | *w*, and then nothing new for 22 − *w*. One of the two is 11 or more | 22 − *w*, and all of it for as long as only the return path is dark |
| One that promises *g* minutes of the backlog in order every 10 minutes | 10 | At least 1.3 *g*: the first part must leave every 10 minutes, or 2.2 times, and the second every 20, or 1.1 times |

So a limit of 10 minutes is out of reach of every design that wastes nothing, and the third kind delays all the rest by more than it brings forward. With one group of each stream, *g* is 2.4 minutes, and the catch-up
ends 3 minutes later. Even that would fail the test, since both parts may come in the first minute, with nothing after them.

A schedule can pass it, by holding entries back. Take the five oldest blocks out of the lap, and send {1, 2, 3}, {1, 4} and {1, 2, 5} in turn, 9 minutes apart. Whenever the link returns, the first missing block then comes within
9 minutes, until the sender knows. That moves five blocks of 13,000 and helps nobody, so it was not built.
