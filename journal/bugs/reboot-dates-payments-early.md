Still open.

# After a power cut of over an hour, a dark outpost dates payments early

**Found** by a tester (a model). Mars was off for three hours in a blackout, and then dated payments three hours early. That also happened if one machine had stayed up, and another was elected.

**Cause.** After a reboot the clock starts at the last committed reading, and wall clocks over an hour beyond that are taken for a leap. Replicas didn't tell each other their clocks.

**What is fixed.** A replica whose clock may have lapsed takes that of one which stayed up, if the wall clocks agree with it. `TestASurvivorsClockOutlastsAPowerCut` failed before.
At first it did so only as a heartbeat came, and on real processes a new leader dated one payment early between replaying its log and the next heartbeat. It now goes by the last one.

**What can't be.** If every machine was off and no peer is heard, two histories look the same from inside: a cut of three hours with right clocks, and a cut of a minute after which the clocks are three hours fast,
as when they are kept in local time. The first needs the wall clocks followed, and the second needs them ignored. Following wrongly moves every outpost ahead and can't be undone, while ignoring wrongly
ends with the first word from a peer. So the outpost ignores them and raises `clock`, and `clock accept` lets an operator say which it was.

**Later.** What is called open above was ended in format 5: see [dates in doubt](../dates-in-doubt.md).
