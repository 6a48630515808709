# CI in a quarter of an hour

A model did this work and wrote it up. Times are from a shared virtual machine with 32 cores, which other work was using, so they are rough.

## The problem

`.ci/run` took 38 minutes. Its steps ran one after another, and most tests ran three times: plain, raced and long.
The simulations, which need the most CPU, started last. `go test ./...` took 16 minutes on two cores.

| Where the CPU went | Core-seconds |
|---|---|
| `go test ./...`, without compiling | 1,420, of which the simulator had 597 and the links 308 |
| The links' tests under the race detector | Over 1,900, when they were stopped unfinished |
| Two tests of the ledger's guards under the race detector | Over 400 each, on one thread |
| The long tests on real processes | About 5,000 |

Profiles of the simulator and of the links' tests are flat. No function of the harness is worth a tenth, so quicker code would not have done it.

## What changed

- **The simulations start first, under `SCHED_IDLE`.** An earlier try started them early with `nice`, and a timed test then failed. A niced thread
  still keeps a core until its slice ends, while the kernel takes the core from an idle-class thread as soon as anything else wakes.
- **The race detector runs a few simulations, not all.** A simulated network has one thread, so it can race only with another network, on a package's globals.
  Six tests side by side reach that code. Every package with real goroutines is still raced whole.
- **The long run skips what has run already.** It names the tests of the files that need the tag. The two packages of simulations still run whole, since the tag changes their seeds.
- **Every package's long tests run at once,** in place of four packages at a time. They mostly wait.
- **`go test ./...` leaves out the slowest simulations,** and runs one seed of each random test in place of four. CI runs all of them, with all 310 seeds.
- **Each of the simulator's tests has its own process,** with four threads. In one process the heap grew to 33 GiB, and the package took 380 core-minutes.
  128 seeds took 846 core-seconds in one process, 315 of them in the kernel, and 534 in eight processes.
- **A failed step no longer hides the later ones,** and the run ends with its slowest tests.

A first whole run, before the simulator was split into processes, shared the machine with eight other jobs. It took 43 minutes, and 602 core-minutes.

`deploy/alerts_test.yml` turned out never to have been run by CI. It is now.

A model that had not made the change compared the two scripts, and the names, tags, skips and seeds of the two trees' tests. Apart from the race runs above, no test that still exists has stopped running.

On a machine with little else to do, `go test ./...` then took 110 s with its compiling, beside the idle-class steps. The whole run took over 21 minutes, since two of the simulator's tests
were left to finish on four threads each. The longest four now start first, with ten.

## The second round

A model did this too. New features had brought the run to 27 minutes and 766 core-minutes, with 28 of the 32 cores busy on average.
So a better order could save 3 minutes at most, and 15 minutes would need 480 core-minutes. No seed, limit, workload or assertion was to change.

All figures are CPU seconds on a busy machine. Variants ran at the same moment, twice each unless one figure is given.
The simulator's sample is four storms and one run of restores. Every variant gave the same hashes, end times and outcome.

| Change | By itself | Kept |
|---|---|---|
| Huge pages for the heap | 16.6 and 17.1 became 15.2 and 15.5 | Yes |
| One thread for a process, in place of two | 16.6 and 17.1 became 16.1 | Yes, for the random tests |
| An event queue without `container/heap` | Not timed alone. The old one was 4% of the profile | Yes |
| Asking only leaders for an alarm that only leaders raise | Not timed alone. Asking everyone was 28% of `TestRandomRestores` | Yes |
| **Those four together** | **14.7 and 15.1 became 12.4 and 12.6** | |
| The simulator's heap settings, huge pages and the queue, for the links | A case of `TestFullHealthy`: 18.2 and 18.3 became 14.5 and 14.7 | Yes |
| The plain step leaves out the two packages of simulations, which their own step runs whole | About 750 | Yes |
| One queue of jobs, with each random test split by its seeds' last digit | Not timed. It is meant to keep every core busy to the end | Yes |
| Profile-guided optimization | 12.4 and 12.6 became 12.6 and 13.1, and the build cost 280 more | No |
| A larger block cache in simulated replicas | Not tried. Decoding is 15 to 38% of the four longest seeds, but fewer reads would meet fewer disk faults, and change the runs | No |
| Racing fewer tests | Not tried, since that is a loss of strength | No |

**The floor that remains** is an estimate from those samples, as no whole run followed: about 650 core-minutes, or 20 minutes on 32 cores. The target is missed.
What is left of the profile is flat, and nearly all the product's own work: allocating 15%, applying commands 12%, JSON 9% and coding blocks 8%.
The costs are uneven. A seed takes about 6 seconds, and seed 154 of `TestRandomRestores` took 142. Each step now prints its CPU time, and the simulations print their costliest tests.

### Two cores

From a fresh clone, after the demo's build, `go test ./...` **failed**: the simulator's package passed Go's limit of ten minutes.
`longtest.Slow` now marks 282 tests, and the plain run has one of the command line's 33 scripts. CI sets the tag `slow` in its plain and raced steps, so it runs what it ran before.

| On two cores | Wall | CPU seconds |
|---|---|---|
| Before, with other work on the same cores for part of the run | 18 min 35 s, and failed | 1,871 |
| After | 7 min 12 s | 745, of which compiling, vetting and linking took 447 |

The demo verified in under two minutes there. With an empty build cache, compiling it first takes 250 CPU seconds, which is two minutes more.

### The missed click

`TestAConnectionThatIsResetDuringPay` once waited in vain after pressing "Send again". The page first says that the outpost does not answer, and then, in a longer
sentence, that it is answering. That moves the button down by 22 pixels, and it is 34 high. A click that was aimed before the change and made after it sent nothing, and left
exactly the text that the failed run had logged. Every click by selector is now made again until it lands, and one that misses does nothing to what it hits.

## The third round

A model did this too. With sheaves, details and cold files, a run took 1,067 core-minutes, and 70 minutes on a host that gave it about 15 cores.

The longest seeds spent 19 to 54% of their time in `View.CountAt`, which decoded a whole block to search its stamps. The gauges of the links' loads, the look for backlogs and the advices each ask about the same few blocks,
and a catch-up flushes the cache of decoded blocks in between. That was the product's own waste, and the advices paid it on the apply loop. The stamps of 32 blocks now have a cache of their own, of 1 MiB.

| CPU seconds, one rough run each | Before | After |
|---|---|---|
| `TestSickMachines/55` | 118 | 92 |
| `TestLopsidedNetworks/56` | Stopped at 167 | 96 |
| `TestRandomBacklogs/55` | Stopped at 166 | 139 |

The simulated disks fail by the count of reads, so these need not be the same runs before and after.

A whole run of 17dd6899 then took 1,968 s and 863 core-minutes, with a few other jobs beside it. **It failed.** Three failures have been fixed or answered since: a takeover straight after an abort, a feed on a bounded disk, and [a 400 in a storm](bugs/Q101.md).
Five seeds of `TestRandomBanks` failed `exactly-once` through a fault in the simulator's client. When a bank's freeze was refused because a shop had closed the account, it told the checker of the previous entry again.
It now expects that refusal, and every seed passes. [A second model narrowed that change](scheme.md#a-second-reading-of-the-banks-checks).

These seeds failed too, and all pass now. None has been changed or skipped. Run one with `go test -tags long ./internal/lab/sim -run 'NAME$/^SEED$'`.

| Test | Seeds | Finding | What is known |
|---|---|---|---|
| `TestRandomBanksThroughRestores` | 8, 23 | `growth`: a final position fell by 10 or 11 across a restore | Fixed. The simulator told the checker of unasked entries only in worlds with shops, dates, choices or a changed roster. The two runs had lost 21 and 18 closes and assignments from below those positions. Told of them, the checker passes the same runs, and now also requires an excuse for each such loss. A second model has read that change |
| `TestRandomCoversWithCreditOnArrival` | 2 | `spendable`: an account spent money that was not final, advised or cleared | Fixed. [The checker was wrong](bugs/checker-parts-advised-and-arrived.md): the debit spent both an arrived credit and a lost one that an advice had counted |
| `TestRandomUpkeep` | 2 | Old keys never ended, after an outpost had retired | Fixed. The test was wrong: a rotation's last step had reached only one replica, which the storm then removed, so no other could learn of it |

Fresh seeds on 6cf6dc3d, from 27011000, found two more faults in the tests. A model traced both.

| Test | Finding | Cause | Change |
|---|---|---|---|
| `TestFailingVaults/27011146` | An outpost never served again | The storm deleted its vault's only log object, when the only snapshot was the genesis, and then restarted every replica. Such a vault says nothing of the disks, so the outpost [waits for a vouch](../docs/vault.md#old-disks), and its alarm asked for one | The storm's operator gives that vouch. It does so only if damage deleted the newest log object, no later snapshot exists and the alarm asks. The same run then keeps every promise |
| `TestRandomRestoresWithColdFiles/27011000` | A "healthy" vault was refused | The test kept 8 KiB of log for the vault, where production keeps 256 MiB. Its vaults therefore had gaps every second or so, and an outpost was lost 0.15 s after one. The restore named the gap, as it should | It keeps 4 MiB, as `TestRandomRestoresFromVaults` always has, and requires all that it did. That changes its runs |

### A second reading of the last changes

A model that wrote none of them read the product's changes from 6cf6dc3d to 5f0ab9cc, those of bounded disks only in part, and the changed checks below. The verdicts are model-labelled.

| Changed check | Verdict |
|---|---|
| The generation of keys that a storm expects | **Looser, and tightened.** For an outpost that had never rotated it took whatever the replicas used, so using a key that was only offered would have passed it. It now wants the last rotation's, or the one before if the only replica that knew was removed |
| The vouch for an emptied vault | **Looser, and tightened.** Any deleted log object excused the alarm. Now only the newest does |
| 4 MiB of log in `TestRandomRestoresWithColdFiles` | It requires all that it did, and 8 KiB broke its own premise of a healthy vault. It no longer meets cold files together with gaps in a vault's log |
| The banks' feed checker, and the excuse for a freeze | Narrower than before. A feed may still lack the key of a payment from a reopened account to its earlier heir |
| The list of limits | As strict. It compares the same two sets, and the changelog names no such test |
| The verifier's limit of a closed account | Right: it skips only what the API no longer shows. It takes the outpost's word that the account is closed |

**One wrong answer was found, by reading.** A return by reference ignored the pending details of other payees, since no bank could have read those. After a restore of the payee's own outpost a bank can have.
A return that named its payer and no payee could then be made of a twin that paid another account. It now gets `match_in_doubt`. A stand-in outpost shows that, and real processes were not tried.

**One regression was found.** With expiries in feeds, `statement --follow` asked for them unless `--at` was given. So with `--api` at another outpost it failed with `wrong_outpost`, where 09e19816's command works. It now asks only at the account's home.
The feed's checker now lets an expiry precede its request, in one account's feed of a pending entry that a later one has overtaken. The API's reference says so too. Expiries were read, and not tried through faults.

On real processes, built at fa6cf123, a network that 09e19816 had begun was upgraded. It then took 112,000 payments, most of them with details that were random, repeated or of the greatest length.
Every detail at the payer's home and at two payees' matched the sheet, as did searches with up to 28,000 matches, and an outpost that was no party found none. That held after:

- a blackout, and then a kill of both leaders, which probably came after the catch-up;
- a restore of the payer from an old backup, which lost the details of 9,001 further payments. Returns by reference were then refused or made as the manual says;
- a restore of the payee from its peers alone, while two of the payer's replicas each had a flipped bit in a page of details. The scrub mended those before any parcel needed them.

The trail showed 600 concurrent single payments with their own fields after every replica was killed, and the same records after a restore from the vault. Three records of a rotation outlasted a kill, but no kill fell between a record and its change.
A second network, built at 7f511678, was upgraded with Mars dark. It refused details until it had heard Mars, and then passed the first of those cases.
Not tried: a backlog large enough to be sure that parcels yield to entries, and bounded disks.

After one restart of a whole outpost, on three cores that also ran a compiler, the lead changed six times and nothing was committed for 16 s. That looks like leaders that sit out while they replay, and was not traced.

## The release's checks

A model ran these, on a machine that other tests shared.

| Check | Commit | Result |
|---|---|---|
| Fresh seeds, from 27011000 | 6cf6dc3d | 2,139 passed. `TestFailingVaults/27011146` and `TestRandomRestoresWithColdFiles/27011000` failed, through the faults in those tests that are described above |
| `.ci/run` | b63a8a84 | Passed, in 2,306 s beside storms and the next three rows. It opens the data and backups of formats 1 to 7 |
| The README's two commands, from a fresh clone on two cores | 076e0837 | Both passed, in 3.6 and 9.8 minutes, with a partly warm build cache |
| The 17 cases | 076e0837 | All were right |
| The 74 scripts of known bugs | 076e0837 | 70 held. One found [a slow restart with many banks](positions.md#many-banks), and holds since its fix. Two can't set up, as their step is refused. One looks for a heading that the changelog has renamed |

**`.ci/run` then failed on 9bf38452,** in two tests on real processes, while eight storms ran beside it. The product had changed only in the list of banks' accounts and in one error's reason.

| Test | What happened | What is known |
|---|---|---|
| `cli.TestRestoreStormWithLongTexts` | A payment that was over a second old lost its key with the vault's tail. Its retry got `possible_duplicate` | Requests ran at 92 to 644 a second. [That has happened on a busy machine before](bugs/failures-on-a-busy-machine.md#the-restore-storms), and the vault's lag was not recorded |
| `cli.TestRestoreOfALastDiskWithinARoundTrip` | A payment that only the lost disks held was not recovered from Earth | The test guesses from counts of sent bytes that it has left. It passed 48 repeats on four cores. **The cause is not established** |

Neither test was changed. Both passed in one more run of their package, where `TestOldFilesLeaveABoundedDiskForTheVaultAndS3` failed: it deleted a vault while the leader wrote a file there. It now deletes until the folder is gone.

Another model repeated the recorded check on 9bf38452. Eight storms passed, with restores, takeovers, upgrades, a join and a retirement. One with bounded disks was stopped before its verdict.
It found five of the recorder's eased rules wider than the manual: `payee_in_doubt`, `not_spendable`, `invalid_account` in a run with a join, the bound on memory, and the superseded snapshot. Those stay so.

## The raced tests wait for the real processes

On 7ebcca1d, with nothing beside `.ci/run`, `service.TestAWaitingStreamEndsWhenItsTokenExpires` failed under the race detector. Two streams were reset where they should have said `token_expired`.
For 75 seconds nearly all of that package's tests stood still, and took up to 60 times as long as in the plain run. That was while the console's tests ran about 70 browsers and their networks.
By reading, a replica breaks off an answer that has been stuck for a sweep when its token ends, which fits. The reset itself was not reproduced. An earlier run on a crowded machine had failed five other raced tests by their deadlines.

The raced tests now start once those on real processes have ended. The simulations take up the cores that this leaves idle. A model made the change.

`console.TestAGapIsNoTroubleAndHidesNone` failed in the same minute. Its replicas' logs show a stall of 2.6 s. Luna's last report before the test killed it had the alarm `vault`, which now rises at a lag of one second, so the page rightly went on showing it.
The test is about planned gaps, and took that report to have no alarm. Its network now has no vaults, and it requires all that it did.

`cli.TestDetailsWaitForTheUpgradeAndAnOldRunPaysOnce` then failed once. It paid a file just after naming the currency, while the alarm `currency` was still up, and such a file is now refused. It now waits until the outposts agree.
