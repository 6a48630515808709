# The end of a healthy catch-up was taken in late

**Found by** the full CI run, in `TestFullHealthy/shrink=4/links=1/484-million/dark=4.3`. After [the fix for live entries](live-entries-wait-two-round-trips.md), the last entries were taken in just over 1% after the link
was done, where the limit is 1%.

**Cause.** That fix only moved the phase of the last weave. The groups of a backlog's last weave end almost together, and the weave was allowed to be as wide as the far end takes in in 30 s. The limit at that scale is 24 s.
So all six cases were within seconds of it, at 0.2 to 0.4 minutes.

**Fix.** The last weave is what the far end takes in in 15 s. The six cases are now 0.1 to 0.2 minutes late. At full size the weave was already at its least of four groups, and at real speed it never narrows.

**Test.** That case, which is no longer marked.

**Cost.** None was measured. It is on a catch-up's path.
