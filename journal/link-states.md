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

What remains: a cut uplink shows as up for a round trip, since nothing can tell sooner. A receiver that restarts forgets how long a link has been
silent, so its sender sees a missed contact as an ordinary gap if that replica leads.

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

The time to catch up is still hopeful on a narrow link: one catch-up that was given 56 minutes was confirmed as over after 87.
