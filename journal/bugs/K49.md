# Heavy live traffic waited behind a backlog

**Found by** a model that checked the rewritten sender's tests ([two links](../two-links.md#the-changed-tests)). A model fixed it.

**How it showed.** Beside a backlog, no new entry arrived once new entries would have taken over 55% of the link. From 35%, whole blocks arrived in a form that the far end could not read until the backlog had come.
The design requires that neither lane starves.

**Cause.** The sender chose this, to make the backlog as quick as possible. An overloaded live lane dropped every piece, and blocks were made plain only by the repair lane, which had room for 35%.

**Fix.**

- The live lane makes blocks plain itself, once its outpost has committed them. So all new entries go ahead while they fit in 55% of what the link delivers. That is 46% at a stored block's size.
- Beyond that it takes turns. About once a minute it carries a run of new entries, for a third of the link, and passes the rest over to the backlog. Lost entries of a turn are repaired ahead of the backlog too.
  Once the overload ends, so is what it passed over lately. The first version left that out, and another model saw a burst wait for a whole backlog (`TestABurstBesideABacklogGoesAheadOnceItIsOver`).
- No turn begins while the far end has about 2 GiB behind gaps, by its last report and what has been sent since. Turns resume as the backlog reaches those entries. A 2 Mbit/s link takes at least 7 hours of overload to get there.
  This is the sender's estimate. The store's own cap is still a count of pieces, and entries that all fit the link are bounded only by that.
- A heavy stream that had once been cut within a block tended to stay so, which made its load look a fifth higher. It now waits half a tick longer for a whole block.

**Why a third.** An entry behind a gap can be seen but not made final, so more would slow finality for little. Choosing the entries that touch the far end's accounts would make each one a piece and a gap, and advices already carry that money.

**Tests.** Each failed without the fix: `link.TestEachLaneGetsAThird` at its original load, `TestNeitherLaneStarvesWhenLiveEntriesAloneWouldFillTheLink`, `TestNewEntriesCanBeReadBesideABacklogAtAnyLoad` and, with the bound taken out, `TestAnOverloadedLinkBoundsWhatWaitsBehindAGap`.
[K63](K63.md) has the tests that were replaced.

## On real processes

Two outposts of one replica ran under `meridian up` at 60x, 2 minutes and 64 kbit/s apart. Earth took 160,000 payments with 140 random characters of memo in a blackout. Then the link returned, and Earth paid on for 40 minutes.
Ten payments a minute were sampled, and Mars was asked for each 2 minutes after its light time. Each row is one run on a busy host, and `meridian verify` passed after each.

| Load, in links | Program | Samples that showed in time | Final at Mars after 40 minutes | All final, at minute |
|---|---|---|---|---|
| 0.75 | e175e0c4 | 0 of 309 | 98,303 | 91 |
| 0.75 | Fixed | 104 of 310 | 32,767 | 93 |
| 1.5 | e175e0c4 | 0 of 310 | 98,303 | 128 |
| 1.5 | Fixed | 52 of 310 | 32,767 | 130 |

Finality moves by whole groups of 32,768 entries there, two at a time, so that column is coarse.

## What it costs

- While a link is overloaded, what comes in order takes 0.68 of it in the link simulation, where it took over 0.8.
- Plain entries take a fifth more bytes, and stripes more parity. By calculation a link with a backlog now keeps up with 7% less traffic at most.
- No format changed.

## What is left

New entries pause at the bound on what waits behind a gap. Without the bound, an overloaded link could fill the far end's disk with entries that can't be made final. No other fix was tried.
`link.TestKnownIssueLiveEntriesPauseOnceTooManyWaitBehindAGap` shows the pause with a bound of 4 MiB. It was not run at 2 GiB on real processes.
