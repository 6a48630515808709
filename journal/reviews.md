# What 10,000 passing seeds missed

The simulator had passed 10,890 fresh seeds, and a trial on 15 machines had passed too. Then models that had
written none of the code read it against a list of the promises, and spent their time on what the harnesses did not
cover. They found the defects below within two hours. Each now has a test.

| Defect | Why no harness saw it |
|---|---|
| A snapshot took its checksums by reading files back, so it vouched for a bit that had flipped since the last one, and a lagging replica copied the damage | Bits were flipped only while a replica was down, and it checked its files on starting |
| A backup held entries behind a gap, whose numbers a later restore gave out again. Restoring it forked for good | No scenario restored two outposts in turn |
| A replica's own snapshot deleted the one that it had just fetched. It took that for damage and gave up its vote | It needs a thread to stall between two tasks, and simulated delays were short |
| Other outposts' watermarks were relayed only from memory, so a restart could lose a promise for a whole conjunction | The checks asked for convergence after healing, which did come |
| A key's fingerprint left out the request's kind: `start, tag := r.Rest, r.Byte()` makes the call first. An unfreeze under a freeze's key was answered as accepted | The load reuses keys only with other amounts and payees |
| After refusing an overdraft the finalizer had already run past it, so lifting the fork made it final | It takes a restore that the runbook advises against |
| An empty page of history gave position 0, so a reader that moved to a slower outpost started over | The Go client keeps its own place |
| An account's feed since a time also gave earlier entries that arrived late | Feeds were tested from the start or from a cursor |
| Tokens expired by one machine's clock | Emulated clock faults move mission time, and tokens run on wall time |
| A revoked token could read while a replica swapped its ledger, and a backup failed if a log file was retired under it | Windows of microseconds |

More seeds would have found none of these. The simulator has since been given stalled threads, late messages,
damage under a running replica, full disks, read errors and one-way topologies.

One finding stands. If two outposts lose all their disks at once, a payment can come back from a peer without the
credit that it spent, and finality stops before it. Ruling that out would mean holding a credit back until a third
outpost reports that it has it, which costs Mars another round trip for every credit.

## The checks on separate machines

Four more models in turn each listed the promises, and ran `internal/lab/trial` against 15 machines at peak load with partitions,
power cuts, slow disks, clock steps and a replaced machine. None of the recorded runs, of 5 to 7 million payments each, showed a breach. What the
checks found came from reading while the runs went on: [a hole across two restores](restore.md#what-858b617-did-and-why-it-had-to-go), two
faults in its first fix, and its mirror case.

## A lead that was not shown

`lead show` straight after `lead set` failed one run of the tests. Status took the lead from the last step, which is at most
a mission second old. In the tests that is a few wall milliseconds, and in production a whole second, so the rare failure here would have been the
usual case there. Status now reads the lead and the plans from the ledger itself.

## A leader that was not ready

A test of the first payment after `up` failed once with `no_majority`. Running `up` and
one payment 300 times showed nothing. Paying the instant that the start returned, 32 networks at a time, failed 3 to 4% of them.

A new leader answered reads, which is what `up` waited for, before it could take a write: that needs a majority's wall
clocks, and they are gossiped every 200 ms. It gives the same answer between its election and applying its log, and
while a fellow's greeting is late. Making `up` wait longer would have hidden only the first of the three. A replica already
held writes through an election, so it now holds them through that answer too. The price is that a leader which has really
lost its majority takes a second to say so, as its followers always did. After the change, 999 such starts had no refusal.
