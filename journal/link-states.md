# What is said of a link, and the overload alarm

A model wrote this entry.

## The problem

`status` and the console showed the sender's belief about a link. The sender guesses from the opposite link, which it hears a light time sooner,
and that is right for deciding what to send. As a statement it was wrong in four ways. With one direction cut, the working one was called dark until a
report came by a detour. A missed uplink was forgotten when the gap began. The backlog left out what was on its way, so it read 0 as a pass began.
And the console had a second set of rules of its own on top.

| Option | Verdict |
|---|---|
| Add the missing cases to the console's rules | No. There were seven already, and `status` had different ones |
| Change the sender's belief | No. A guess is what makes the first light time after a blackout useful |
| Show only what the receiver has seen, with its time, and else "not known" | Chosen. One function in the replica, and the page only words it |

The price is that in a whole blackout the link towards Mars is "not known", where it used to be "dark". That is the truth: a dead transmitter at Mars looks the same.
The flag `dark` and its metric keep their meaning, that nothing is heard to get through, so that alerts on them still fire in a blackout.
`status` asks every outpost that it can reach, and so takes each link's state from its receiver.

What remains: a cut uplink shows as up for a round trip, since nothing can tell sooner.

## Overload

A link whose load exceeds its rate was given a time to catch up, which was the backlog divided by the whole rate.

| Option | Verdict |
|---|---|
| The backlog has grown for an hour | Fires in every blackout and gap, and on one payroll |
| The oldest lacking entry gets older | Fires in a healthy catch-up whose load takes over half of the link |
| Load times bytes an entry, against the rate | Used for the time to catch up, since it answers in ten minutes. It is too hopeful for an alarm's figure: with 20-minute passes it gave 1.26 times the rate, where 1.9 was needed |
| Entries made, against entries confirmed for each booked bit, in two trials in a row | Chosen |

The runs are in the simulator, on a 16 kbit/s link with four minutes of light time that carries about 1,400 payments with long memos a minute.

| Payments a minute | True need, times the rate | The alarm said | First raised |
|---|---|---|---|
| 630, 900 and 1,170 | Under 1 | Nothing in 150 minutes | |
| 1,800 | 1.29 | 1.28 to 1.33 | After 60 to 70 minutes |
| 4,500 | 3.2 | 3.0 to 3.1, and then **1.8** | The same |
| 700, in passes of 20 minutes an hour | 1.9 over ten cycles | **2.7** at first, and 1.8 to 2.0 after the fix below | In the fourth cycle |

Both bold figures were faults of counting confirmed entries from a report's ranges. A report lists 128 ranges and shows the rest as held, so after two hours of
overload the link seemed to deliver more and more. And a group counts only when it is whole, which on a narrow link can take longer than a pass.
A report now carries a tally of both. My first guess at the need in passes, 1.5 from the steady link's figure, was wrong too.

On real processes, with a sheet paid every five minutes, the figure first flickered between 26% and 51%, since it followed the last half hour's load.
That load now counts only once it has fallen by a third.

Two passes that were lost after their first second raised a false alarm, for 1,566% more. A pass that is cut short is no missed contact, so its time had been counted as lit.
A trial now leaves out all booked time in which the link went unheard.

## What a tester found

Another model tried to break this, in the simulator and on real processes.

**False alarms.** A link of 2 Mbit/s with about a hundred payments a minute raised `overload`, for 13% to 57% more, if the load was rising and its passes were shorter than the light time or never up together.
Every report is then made while the link rests, so the far end always lacks the latest entries, and more of them each time. With a steady load, and with an irregular plan, such a link
lost its time to catch up for about two hours. The far end now counts as behind only if it lacks what was made before the link was last heard. Six patterns of flapping, a relay, passes with 30% loss, favors and a planned conjunction raised nothing.

**A hopeful time.** The sender reckoned that the narrow link carries about 1,700 entries a minute, where it carried 1,400: a live entry costs about 1.4 times one in a backlog.
Beside a load of 770, a catch-up that was given 65 minutes took 97. A load of 1,540 was given between 37 and 112 minutes for most of an hour, while its backlog grew.

| Option | Verdict |
|---|---|
| Count each new entry 1.4 times | No. That is this link's figure, and passes of 20 minutes have another |
| Give a time only after a trial | No. On the reference network the load is a hundredth of the link, and the reckoning is right from the start |
| Work the time out again with the load too high by its likely error, and give it only if the two agree within a fifth | Chosen. The error is a half for the reckoning, and a twentieth for a trial |

Load is counted by stamps, so under a promise it read as none. The cautious figure now counts new entries by their number as well.

**Rare batches.** A load that came in batches over 15 minutes apart got a time between batches, since the load was taken over fixed periods of 5 and 15 minutes. Any fixed period has that flaw. The cautious figure is now
the heaviest mean load of any period that ends now, and that begins after the backlog's first lull. So from the second batch on, no time is given. The first batch still gets one: nothing tells it from a single payroll, and
the manual says that the time assumes the load seen so far. A process that restarts between two batches takes the next one for the first.

**A restarted receiver.** After a rolling restart of the far end, a missed uplink was no longer called missed at its sender. The replicas already pooled when each link was last heard, and reports now use that.

**A mixed network.** With one outpost on the fourth release and both links overloaded for two hours, reports crossed both ways, and the alarm said 47% where about 55% was needed.
`status` passed on the old outpost's time to catch up, 47 minutes for a backlog that was growing. It now says "not known".

**The tests' cost.** Over half of it was decoding memos of hex digits. Random letters of the same compressed size take about half as long.
