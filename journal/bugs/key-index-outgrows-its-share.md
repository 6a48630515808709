# The index of keys outgrows its share of memory

**Fixed** by [chapters](../key-index.md). A model noted it in the description of the format. It was not shown on real processes, since it takes billions of keys.

**Cause.** Each section of up to 65,536 keys has about 290 bytes in memory, for good. They come out of the 32 MiB for filters. A year at the peak of 400 payments a second needs 53 MiB, if all are made at one outpost.

**A first step.** The store told the budget of no more than its limit, however large the index was. It now tells it all, so the other parts give way. `keys.TestAnIndexThatOutgrowsItsShareIsStillCounted` fails without that.

**Attempt.** We made sections four times as large. In a scaled-down store with 200,000 keys, the index fell from 136 KB to 34 for random keys, and from 114 to 59 for keys that rise with time, which are seldom merged.
That only puts the day off, and earlier programs refuse such sections as damage, so it was not kept. A bound needs an index that is read from disk, which changes every look-up.

**Test.** `keys.TestTheIndexKeepsToItsShareAtAnyAge` takes the place of the test that was expected to fail.
