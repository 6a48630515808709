# A flood took a replica past 512 MiB

`flood.TestEveryLaneFullAtOnceStaysWithinMemory/TLS` failed CI once, at 534 MiB. This is K24 too. A model reproduced it with four copies side by side on a busy 32-core host: 8 of 16 runs failed, the worst at 561 MiB.

**Cause.** The live heap was within the budget. The peak was garbage. The collector's trace showed 100 MiB and more allocated within one cycle of 50 ms, always as a batch of the longest memos went through.

- Such a batch has 4 MiB of text, and made about 75 MiB of garbage. Under a flood there are ten collections a second, which empty the pools of scratch space. So nearly every block was coded with new buffers, which grew by appending.
- Nothing made large work wait for the collector. The budget lends a slot again at once, and the runtime's assists don't hold up a few large allocations.

**Fix.** Work that is about to allocate much calls `memory.AwaitCollector`, which waits for one collection if the process is past the collector's limit. That is a large slot as it grows, each further part of a batch, and a block of long memos as it is coded or decoded.
Four buffers are now sized once, which halves a block's garbage.

| Program | Runs | Peak, MiB | Over 512 |
|---|---|---|---|
| Before | 16 | 468 to 561 | 8 |
| Only callers wait, and the proposal's buffer is sized | 12 | 456 to 528 | 3 |
| The fix | 12 | 444 to 467 | 0 |
| The fix, and the heap's gaps taken from the budget | 12 | 439 to 464 | 0 |

**Wrong guesses.** Making only the callers wait was not enough, since blocks are sealed, indexed and merged after the call. The earlier guess, that the gaps in the heap should count, is true as far as it goes: they are 70 MiB, where `ForRuntime` allows 32.
But counting them gained little beside the fix, and in one run it ended 2,900 waiting reads. It was left out.

**Tests.** The flood's test is unchanged. `block.TestABlockOfLongMemosLeavesFewCopiesOfThem` measures 19.8 copies without the fix and 9.7 with it. `memory.TestOnlyAProcessPastItsLimitAwaitsTheCollector` has the rule.

**Cost.** Past the limit, large work waits for a collection, which took 25 to 130 ms in these floods. That can be the ledger's own work on a block of long memos. [The timings](costs-of-format-6.md) include it.
