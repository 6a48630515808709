# Parity for bursts filled a narrow link, and the oldest entries were never sent

**Found by** a tester (a model). With 400 payments a second (14 kbit/s) on a link of 40 kbit/s that lost 10% in runs of 20, finality stood
still for 27 minutes of 30, with no fault.

**Cause.** Parity was sized to a risk, with no regard to what the link could carry. Live stripes took five times their data, so
their queue overflowed. Each overflow left a gap too small for a group, whose stripe took about 250 shards of parity. Stripes had strict
priority over groups, and the oldest gap was a group.

**Fix.** Three rules.

- Backlog stripes keep groups waiting for 20 s at most, and then take turns with them.
- A live lane with 10 s of the link waiting sends only the parity that makes up for the mean loss, and half as much again.
- A backlog stripe's parity beyond that takes at most a 32nd of a round trip, which is all that it can save.

**What failed.** With the first two rules alone, finality in the simulator was still up to 74 minutes late at 40 kbit/s. With an eighth of a
round trip it was 32 minutes late on a link of 2 minutes. With a 32nd it is 4 minutes on the short link and 9 on the long one.
Stopping the live lane after an overflow was not built: one large payroll would then delay live entries on a healthy link.

**Test.** `TestFinalityKeepsUpOnANarrowLinkWithBurstsOfLoss` has four such links, on which finality was over 90 minutes late in two hours.
The script now ends 1 minute behind.

**Cost.** Where a limit binds, a stripe fails more often and is sent again. None binds on the reference links. See [costs.md](costs.md).
