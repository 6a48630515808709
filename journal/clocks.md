# The outpost's clock

R1 makes any clock safe, so all that was left to decide is how little waiting a bad one causes, and
that none can burn years of stamps.

| Question | Choice | What the alternative would do |
|---|---|---|
| Whose wall clock? | The highest that a majority has reached, from gossip outside Raft | The leader's: one bad machine moves the outpost, for good, since stamps never go back |
| What is the first reading judged against? | The genesis, and then the other outposts | See below |
| Does a replica remember a wall time before it has seen a committed reading? | No | A wiped replica starts at genesis. If its outpost's wall clocks had leapt ten years, it would adopt the leap while it caught up, and commit it once it led |
| How does the clock run on while every replica is down? | A small file ties it to the machine's uptime, for one boot | Without it, a restart of over an hour looks like a leap |
| How slow, when ahead? | 5% | At 1%, an outpost pulled 50 minutes ahead would stay ahead for over three days |

After a reboot that lasted over an hour, nothing can tell a real outage from a leap. The outpost
raises the alarm and carries on from its last reading. A peer's reading then brings it to within a
light time, which is inside the bound, and it follows its wall clocks again. Only a dark or lone
outpost needs `clock accept`.

## A clock that is ahead

The clock at first ignored wall clocks that were over an hour away, in either direction. But jumps add up. Two of Mars's machines were stepped forward by
40 minutes twice, and corrected. Every outpost followed, and then stayed 79 minutes ahead for good, with an alarm that told operators to set machines that were right.

| Option | Outcome |
|---|---|
| Bound the sum of the jumps | The sum would have to be replicated, and a peer's pull after a long power cut is a rightful jump of any size |
| Slow down however far ahead | A dark outpost whose machines show the wrong year loses 5%, which is 17 hours in a conjunction |
| Slow down up to a day | An accepted clock that was two days wrong would stay |
| Slow down up to 30 days | Chosen. That is 1,080 such steps, and already takes 20 months to undo |

The two mistakes are not alike. Not slowing is for good and reaches every outpost. Slowing for machines that are wrong by less than 30 days dates a dark
outpost's payments early, by at most 5% of the blackout, and the first reading from a peer ends it.

An outpost can't tell "my machines were stepped back" from "they were ahead, and are right now". So the alarm gives the fact, what each case
calls for, and when the clock will be level. It no longer says that the machines are wrong.

An outpost whose machines are over 30 days behind doesn't slow, and so holds the others ahead until its machines are set. So does one on the second release.

## The first reading

It was at first simply the majority's wall time, so that a late start raised no alarm. One outpost that started ten
years ahead then pulled all the others there, for good. The random simulation hid this by waiting half a second before
its first fault. Now it begins half of its runs with clock faults.

| Option | Outcome |
|---|---|
| Bound how far a peer can pull | The others are safe, but the wrong outpost has promised ten years, and its payments never become final. It also breaks the cure for a long power cut |
| Believe any wall time within a month or a year of the genesis | Only moves the line. Two hours ahead is already two hours of waiting |
| Refuse payments until a peer is heard | An outpost that starts while dark could not work |
| Run the clock on from the genesis | After a restart nothing says that it was never confirmed, so a late network would need `clock accept` |
| Keep readings at the genesis until the time is confirmed | Chosen. The reading itself says "unconfirmed", so no format changes. Stamps rise by 1 ns each meanwhile |

Until then an outpost's notes carry its wall time, and those are the votes. It takes a majority of the outposts, not
just two, because the two Earth stations may well share a bad time source. A vote counts if it is no more than an hour
behind, so of two outposts the earlier wins: a clock that is behind can be put right, and one that is ahead can't.

The cost is that payments accepted before the confirmation bear the date of the genesis. A dark outpost can't tell a
late start from a wrong clock, so there it lasts until the link returns or an operator runs `clock accept`.

## A fork check that could have halted a healthy outpost

A peer that holds more of our stream than we do proves that our disks are from the past. The leader
first made that comparison against its own state and proposed the verdict. A leader that is paused,
deposed and elected again between the two could commit a verdict from stale state, and a fork is
permanent. The proposal now carries the evidence, and the state machine compares it with the log.

The simulator then found the opposite hole. An outpost restored from old disks reached the same count
as its peers held, with a different entry. Hashes caught the fork and finality stopped, but the
outpost went on accepting payments that no peer would take. Notes now carry each stream's chain.
