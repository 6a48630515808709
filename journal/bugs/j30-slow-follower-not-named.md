# A follower with a slow network card was not named

**Found by** a model, while it measured [sick machines](../sick-machines.md). A tester, also a model, wrote the script. A follower's card sent 5 Mbit/s, and `status` said only that it followed. A hand-over could choose it.

**Cause.** Health watched only the traffic that there was, and a follower sends little but acknowledgements.

**Fix.** Every 2 s a replica sends each peer a short message with 16 KiB behind it. The peer reports how far apart they came, and that counts as the round trip if it is longer. At first it was added, and a tester, a model, saw that a probe exceeds the window of an idle connection, so that a distant replica's round trip counted twice (`health.TestAProbeThatNeedsASecondFlightCountsNoRoundTripTwice`). It reports the least of three,
since a busy machine can hold up any one, while a narrow card holds up all. The rules for slow replicas are unchanged: only the way to the nearest majority counts, so the card's peers are not blamed, and machines that are all alike are all well.

The kernel's delivery rate would need no message, but a sender that is idle never measures more than it sends.

**Test.** `TestFollowerWithANarrowCardIsNamed` fails without the probes. The script, which puts a real `tc` class before the kernel, holds: the follower "makes others wait 34ms".

**What it doesn't find.** A card of over about 10 Mbit/s adds less than the 10 ms that any slow replica must. It is [found if it fills](saturated-leader-stays.md) at a leader. The third release neither sends nor answers probes.

**On a busy host** a checker, a model, saw the script still fail in 4 of 7 runs. [That has its own fix](narrow-card-excused-on-busy-machine.md).

**Cost.** 66 kbit/s to each peer. An acknowledgement can wait behind a probe, about once a second: for 1.3 ms on a card of 100 Mbit/s, and 0.13 at a gigabit.
