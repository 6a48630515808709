# In a larger network, the parts' bounds add up to more than the default memory

A model found this when [the budget was made](../one-budget.md#what-is-not-guaranteed). **It is not fixed.** `flood.TestKnownIssueALargerNetworksBoundsAddUpToMoreThanTheDefaultMemory` shows it.

With 600,000 accounts the sum is about 150 MiB too large. A step's sums are 113 of that, and the accounts 39. The reference network leaves only 2 MiB, so even steps of a tenth of the size would not do.
The trainer's or the links' fixed buffers would have to be halved as well. That is by calculation, and we built neither.

The sum is of every part at its peak at once. [Measured runs](K27.md) with a million accounts stayed within the manual's rule, and the sums now [take their memory only during a catch-up](K36.md).
