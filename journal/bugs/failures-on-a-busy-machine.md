# Tests that failed on a busy machine

A model ran all of CI on 32 cores with a load of 100 to 200, to find tests that fail now and then. These had nothing to do with a new fix.

| Test | Cause | Change |
|---|---|---|
| `cli.TestRunbookLeakedToken`, and any test that starts a network | `--base-port 0` gave links UDP ports from the kernel's own range, and only the TCP port of that number was reserved. Another process was handed one first | In the product: a link's port now lies below that range. `lab.TestNoLinkGetsAPortThatTheKernelHandsOut` fails without it |
| `cli.TestTheSideOfAForkThatIsGivenUpIsPaidAgainUnderItsKeys` | By reading: a blackout leaves datagrams in flight. If Mars is back on its old disk before Earth's last report arrives, it rightly halts. Six more runs did not show it | The set-up waits until nothing is in flight |
| `service.TestAnOperatorSetsAShare` | Spending the burst took 124 s under the race detector, in which the token earned another batch | The token that pays earns 1 a second in place of 100 |
| `cli.TestMarsSpendsItsWagesBehindABacklogAfterAnUpgrade` | It wanted `cleared_through` gone as soon as the last entry was final. The last advice can reach further than that entry | The amounts are still checked at once. The test then waits for the field to go |
| `cli.TestRestoreStorm`, and the same at peak load | Each lost an answer that was over a second old when its outpost was destroyed. Requests ran at a tenth of their rate or less, so we take it that the vault was starved too. Its lag was not recorded | [Below](#the-restore-storms) |

A second run, with a load of up to 350, failed these.

| Test | Cause | Change |
|---|---|---|
| Every test of `service` | The sweep ran while a read waited at a scripted node, which had no `Watches`, and so panicked | The scripted node has them |
| `cli.TestRunbookChangeKeys`, `cli.TestRunbookAddAndRemoveReplicas` | Each paid straight after a restore, which had not ended within the command's 10 s | They first wait for the restore to end, as the manual says to |
| `cli.TestRestoreStorm` | As above. It and its peak form then ran three times on each of e175e0c4 and the fixed code, side by side on four cores, and all twelve passed | [Below](#the-restore-storms) |
| `cli.TestRestoreOfALastDiskWithinARoundTrip` | By reading, a payment had not left its outpost within the test's 200 ms | It waits until Mars's leader has sent ten more times, which took 160 to 230 ms in three runs. The test of moves shares that wait |
| Two tests of `service` | A port that had just been reserved was in use. Not traced. A reservation lasts a minute, so another network's replica that was down for longer may have taken its old port back | [In the product](ports-clash.md) |

A third run, on a quiet machine, failed `payrun.TestALeapThatIsNotCommittedYetMovesNoReservation`. It ended in 1.5 s, where its wait for the leap alone takes 2. So we infer that the outpost had committed no reading yet.
The set-up took a first payment to ensure one, and now waits for it. No assertion changed.

A fourth run failed `payrun.TestAWaitIsTheSameThoughARestoreMadeItsPaymentLater` under the race detector: a new dated row read as replayed. By reading, the tests' desk told a run of its attempts in doubt only for plain batches. It now does so for dated ones too, as the command does.

## The restore storms

The storms require that a restore loses no answer that is over a second old. The manual promises that of a healthy vault, and the test never asked whether the vault's disk was healthy.

| Tried | The old test |
|---|---|
| Three storms on one shared core | Lost no answer. The vault still got an object about every 250 ms, so a lack of CPU is not the cause |
| 400 ms added to each `fsync`, which only folders get | Passed |
| 350 ms added to each `fsync` and `fdatasync` | Failed just as in CI, at 82 to 92 requests a second where CI's worst round had 83 |

On such a disk one object takes 0.7 s, and an answer can wait for two objects and a commit. Only making payments wait for the vault could keep the second, and the manual promises that none does.

**A change to the test was tried, and rejected on review.** It stored small files beside the vaults, and if six took longer than the last second, it excused that time in the second's place.
It passed with the 350 ms, and still failed when a planted bug held each object back for a second. But the manual has no such threshold, and calls a bucket healthy at 200 ms a request, so the test was less strict.

The storms are therefore as they were, and **can still fail on a disk that slow**.
They also have a blind spot. A planted pause of 1.7 s between marks passed, we think since the storm's freezes hurry the vault every 300 ms.

## Under a load of 450

| Test | Cause | Change |
|---|---|---|
| `service.TestGoClientsWaitAtAnotherReplicaWhenOneIsFull` | Its scrape of the metrics was cut. By reading, a full replica ends a connection that has shown no token for a second | [In the product](full-replica-cuts-scrape.md) |
| `cli.TestABackupHasAllThatWasCommittedOrSaysHowOldItIs` | The full disk was written to after it had paused. It rightly takes entries while a peer seems down. Pausing one peer for 3 s failed the old test's check of the date | The replica now logs that it does so. Only then does the test pause the log anew, in up to five rounds, and a backup made meanwhile must have every entry. It also kills that replica before its peers. It passes with peers paused |

The floods' tests took a refused profile for an empty heap, so one run passed that check without measuring. They now ask until they get a profile.

## On four crowded cores

Both are fixed in the product: [the first](shut-out-replica-hears-no-notice.md) and [the second](resize-gives-up-in-an-election.md).

| Test | Cause |
|---|---|
| `cli.TestProductionStolenDisk` | The old disk never heard of the rotation from Earth. It also failed when that disk was started late on purpose. By reading, Earth's notices go only to Mars's leader once the link is up again, and the leader copies only a notice that is new to it |
| `cli.TestProductionAddAndRemoveReplicas` | `replica add` got `no_majority` as it told a replica, and exited with 3. It makes only one attempt at each |

## On a starved host

The host took over half of the CPU, and commits took 300 to 600 ms. Most failures were plain deadlines: a command's 10 s ran out, usually while it waited for the vault.
The rest came from elections, in which a client loses an answer and its retry gets a replay. To find more of those, a model patched the client to lose the first answer of many writes, and the loops to stall at random.

| Test | Cause | Change |
|---|---|---|
| `payrun.TestARetryReservesOnlyWhatItPays` | A retried row's own refusal was taken for another command's | [In the product](lost-answer-unsettles-a-retried-row.md) |
| `payrun.TestADryRunMakesEveryCheckThatStopsARun` | A run took its own reservation for an earlier command's | [In the product](lost-answer-admits-a-new-payer.md) |
| `payrun.TestARefusedBatchStandsThoughItsKeysWereCancelled` | Two keys were cancelled in place of one | [In the product](lost-answer-retries-a-refused-batch.md) |
| `payrun.TestARetryKeepsTheReservationThatARefusedCommandGivesUp`, and two like it | They script the order of several commands' calls. A lost answer adds calls, and rightly gives another safe outcome | Their outposts have one replica, and so no elections. The two random tests keep three |
| `payrun.TestEveryReferenceIsPaidExactlyOnce`, and the other tests of its clerks | They didn't tell a run of its attempts in doubt, as the command does, so its own payments read as replayed | They do |
| The scripts `open_sheet` and `shops` | After a lost answer, the command rightly says that it can't tell whether it or an earlier one acted | They also take that wording, and in JSON only with `resent` |
| The script `shops` | The mission's day ended between two payments under a daily limit | It waits until at least two hours of the day are left |
| The script `favor` | A retry's answer had no dropped contacts | [In the product](lost-answer-hides-dropped-contacts.md) |
| `client.TestOutcomeCoversEveryAttempt` | The client gave up a slow attempt at a follower, so the last error was not the script's | The client is pinned to the leader |
| `console.TestADatedPaymentShowsAsDueUntilItIsReleased` | At speed 60 the payment's date came after 55 s, before two browsers had started | It runs at speed 1, so only its leap of the clock brings the date |
| `service.TestTheBooksDateACreditAsItsStatementDoes` | Until the step after a release, each read gives its own time as `spendable_by` | It waits for a time that is in the past, which only the ledger's can be |

Two failures were left as they are.

- The script `vault` gives `conjunction cancel` 4 s, of which the hung vault takes 2. That ran out in one of three runs under the race detector, on six cores at a load of 180. It is a fault test's limit, so it stays.
- `cli.TestSeparateMachines` once found five of its ports in use, beside other work on the same machine. That was not traced. Its replicas listen on every address, while a port is picked and reserved only on 127.0.0.1.
