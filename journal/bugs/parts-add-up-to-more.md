# The parts' bounds add up to more than 512 MiB

Fixed for the reference network by [one budget](../one-budget.md), and open for a larger one with the default `memory`. The rest of this page is from before that.

**Found by** the model that fixed [the flood](known-n4-j11-flood-memory.md). [byte-bounds.md](../byte-bounds.md#one-budget) lists every part.

**What was done.** [Callers](light-tokens-pass-memory.md), and [the links' queues and the blocks in flight](long-memo-flood-passes-memory.md), now share the budget too. That took the worst runs that we know from 646 and 576 MiB to under 500.

**Why the sum still doesn't fit.** The heap may have 420 MiB. With short names, the parts that can't give memory back may take about 400 by themselves, before any call, link or entry of the log, or the table of tokens.
They have never been seen at their largest together. To make them fit, the keys' filters, the models and the rows that sum a step would each have to be cut to a third, and a snapshot written as it is encoded.
We did not try that: it would slow every replica, to cover a case that no run has shown.

**Names.** 600,000 of the longest are 320 MiB, and as much again in a snapshot, so they can't stay in memory. We designed a fix and did not build it. Past some total, an account would keep only hashes of its name, as written and as folded,
which is all that `Apply` and `JudgeNames` need. A read would fetch the name from the opening entry, by the account's stamp. That changes the snapshot's format, has genesis and older formats read names back from the streams,
and puts a block's decoding into `GetBalance`. The list of openings is also read whole. The reference network has 60,000 holders, and 166,000 fit with the longest names, so the risk seemed the greater harm.

**Where the bytes of long names go.** A model measured one replica with 600,000 accounts, each with 140 characters of 4 bytes, by `/debug/pprof/heap?gc=1` and `/proc`. The profile is sampled, so the same names read as 318 to 371 MiB.

| MiB | Live heap | Process | Its peak |
|---|---|---|---|
| After the first start | 468 | 530 | 886 |
| After a restart | 520 | 622 | 897 |
| After 1.5 million payments | 581 | 651 | 897 |
| After another restart | 563 | 667 | 924 |

An account's name is held once, in 564 bytes: 323 MiB in all. Its row takes about 65 bytes, and the rows that sum a step 74. Every start also holds the whole list of openings, a third of a GiB, which makes these peaks.
This run saved no snapshot. One adds a copy of the names, which gave the [earlier peak of 1,031](long-names-fill-the-budget.md).

So there is no waste to cut. Reading the openings in parts and writing a snapshot as it is encoded would lower the peaks, but the process is past 512 MiB at rest. Names can be random, so compression bounds nothing.
A fix needs both of those, and the names on disk. Keeping them in a file that is rebuilt at each start would leave the formats alone, but puts a read that can fail into `Apply`. None of this was built, and no part's bound was cut.
