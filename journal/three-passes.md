# A batch in three passes

A model did this work and wrote it up. **The target, 1.5 times the first release's rate, is missed: we have 0.95 with rising keys and 1.24 with random ones.**

A prototype had gained 15 to 40% by looking at all of a batch's keys, then moving all its money, and then recording all its keys. That is now built, for runs of up to 128 payments whose keys are sure to be new.
Any other row is answered by itself, as before. `TestABatchIsAnsweredAsItsRowsAreOneByOne` compares the two.

These are `bench capacity --outposts 1 --payments 6000000` on 32 quiet cores, in turns. Every run verified.

| Million a second | 858b617 | 314bd240 | 314bd240 with the passes off |
|---|---|---|---|
| Keys that rise | 1.58, 1.59, 1.54 | 1.50, 1.37, 1.52 | 1.46, 1.33, 1.50 |
| Random keys | 1.02, 0.98, 0.98 | 1.21, 1.18, 1.27 | |

The passes gain 2 to 3%, and gained 6% in an earlier pair. We don't know why the prototype gained more; it ran on another kind of processor.

## What holds it back

In a profile from that earlier pair, the leader's apply loop was 82% busy, at 595 ns a payment. Its floor, for the bare arithmetic and look-ups, is 73.

| Part | Share of the loop |
|---|---|
| Money: fetching accounts, authorizing, moving, and hashing each account before and after | 48% |
| Checking and recording keys | 19% |
| A step's sums, which have since left the loop | 8% |
| Copying answers and entries | 9% |
| Answers' transcript, and a step's digest | 6% |

The load is a closed loop of eight batches, and 1.5 times needs each back within 13.5 ms. A batch spends about 5 ms in the load's own generator and checker, and 3 in the leader's handler. So a quicker loop alone would not do.

Recording keys on a second thread was rejected by arithmetic: it saves a tenth of the loop, and waking that thread costs about half as much. The prototype had gained nothing from three threads.

## A second model's test

Three clients sent the same 30,000 keys in different orders, with a tenth doubled and a fiftieth refused, while two commands paid one sheet at once. They did so again after a restore from an older backup. No key paid twice.
That restore had lost keys, so its guards kept those requests off the three passes. A run of 25,000 keys across a restore from a last disk paid each once too.
