# In a larger network, the parts' bounds add up to more than the default memory

A model found this when [the budget was made](../one-budget.md#what-is-not-guaranteed). **It is not fixed.** `flood.TestKnownIssueALargerNetworksBoundsAddUpToMoreThanTheDefaultMemory` shows it.

With 600,000 accounts the sum is about 150 MiB too large. A step's sums are 113 of that, and the accounts 39. The reference network leaves only 2 MiB, so even steps of a tenth of the size would not do.

## The attempt

A second model built smaller steps, and recorded the largest `sums` in `ledger.BenchmarkCatchUp/arriving` with 600,000 accounts and 10 million entries. Each row is one run on a very busy host, so only CPU is given.

| A step's limit | Sums, MiB | CPU for an entry, ns |
|---|---|---|
| 262,144, as it is | 56 | 921 |
| 131,072 | 35 | 1,127 |
| 65,536 | 20 | 1,341 |
| 16,384 | 12 | 1,646 |

That failed. The smallest step costs 79% more CPU, and even with no sums at all the other leasts and the accounts are about 24 MiB over the budget. So steps are as they were.
Three large leasts can't be cut without changing a format: the trainer's 45 MiB decide the models, the 22 for rebuilding follow from the largest group, and the 16 of deliveries are a rule of the log.

What is left to try is that rebuilding and the vault have no least, and wait for a loan. With the smallest step that would about fit. It was not built, since a vault that waits for memory lets more payments be lost with an outpost.

Two things that the sum had left out were bounded or cut. [Advised and arrived credits](K27.md) have a share. A step's list of own credits, which took 58 MiB in a profile with three million accounts, now has 8 bytes an item in place of 24.

The sum is of every part at its peak at once. [Measured runs](K27.md) with a million accounts stayed within the manual's rule, and the sums now [take their memory only during a catch-up](K36.md).
