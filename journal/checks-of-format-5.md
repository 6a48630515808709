# Checking the promises of format 5 against what clients saw

A model that wrote none of the code did this, and wrote this page.

## The problem

Since the fourth release (6cd1a65) the ledger has gained a vault, restores from every copy, dates in doubt, whole atomic batches and a new admission gate.
Their tests were written by their authors. So we recorded every request and answer of the JSON API while real processes failed under load, and judged the record
with a checker that shares no code with the product. That recorder was written for format 4, and is kept outside the repository.

## The new and changed promises

| Promise | How the record was checked | Times tried |
|---|---|---|
| With a healthy vault, losing every disk loses under a second of requests | No id that the outpost gave or showed a second before the kill is lost, and every key answered by then replays its answer. From 7dc7d42f on, no read that old is excused either | 67 restores |
| A vault that is behind loses only what it lacked | The same, counted from a second before it hung, filled, slowed or was unmounted | 8 restores |
| A restore uses every copy | A backup, a last disk or the peers, with the vault or after its loss. Nothing that any of them had is lost | 153 restores in all |
| A freeze that is `stored` is in the vault | It outlasts any restore that has the vault | 1,528 freezes |
| A restore keeps an atomic batch whole or not at all | Of each accepted batch, all ids are in the history or none. The rule of all or nothing no longer excuses restores | 8,635 answers, 93 of them of lost batches |
| The hash covers extra fields | The hash is recomputed with them. A batch's rows are joined, no other rows are, and `date_in_doubt` agrees with its flag | Every entry |
| No period is complete while a doubt about it lasts | No complete answer lists a lasting span, and nothing is dated before `complete_before` afterwards | Over 1,900 spans listed |
| A balance by date isn't negative | Every complete balance by acceptance | 10,103 |
| `as_of` leaves out entries that bear that very time | Bounds are drawn from entries' own times, give or take a nanosecond | Every past balance |
| A spent credit in a tail is not covered too | Only loosely: no account's covers exceed its lost credits | 8 covers |
| The vault catches old disks | Only that it halts no outpost whose majority is current, through wipes, old copies, moves and vouches | |

These were not checked here: a majority of old disks, revocations and tokens, S3, sheets of lost payments, the gate's limits under a flood, and real power loss.
Nor was it checked that an entry without the mark bears a true date while clocks are wrong, or that a feed gives every doubtful entry that it should.

## The runs

Networks had two or three outposts of one to five replicas. Most runs had 60 to 110 s of faults, and 100 to 200 payments a second in batches at each outpost, beside all other calls.
Up to five ran at once on three cores of a busy machine. The faults were of processes, power, disks, links, backlogs, clocks, leads, vaults and operators' commands, and restores of
one or several outposts. Two runs were production networks at speed 1, and one was a rolling upgrade from the fourth release.

| Commit | Runs | Calls | Answered | Excused by a restore | Entries | Restores | Failed |
|---|---|---|---|---|---|---|---|
| 262aaa56 | 16 | 394,940 | 291,961 | 52,319 | 436,075 | 57 | 3, and 2 more that are not counted here |
| a587f5fd | 4 | 113,927 | 78,448 | 27,841 | 127,678 | 27 | 0 |
| 7dc7d42f | 8 | 313,934 | 238,403 | 60,357 | 361,085 | 45 | 1 |
| a2b34615 | 3 | 68,190 | 57,532 | 139 | 116,951 | 1 | 0 |
| 0e490a72 | 6 | 163,515 | 125,300 | 20,827 | 186,457 | 23 | 0 |

A call is excused if it may have seen entries that a restore then lost. Most of those are from runs that lose several outposts together, some with their vaults.

Of the 67 restores from a healthy vault, 26 lost an acknowledged id. The oldest had been answered 287 ms before the kill.
No replica passed 409 MiB. Only one run had replicas fetch a snapshot, so that path is thinly tried.

## Every failure, and its cause

| What was seen | Cause | What changed |
|---|---|---|
| A period by stamps was complete and final, and listed a doubt that still lasted | **A bug.** Under a lead, a span's stamps begin later than its dates. Completeness went by the stamps, rightly, and the list by the dates | Fixed in a2b34615, with `ledger.TestNoCompletePeriodListsADoubtThatLasts` |
| No freeze's answer had `vault`, so its rule was never tried | **A bug** at 262aaa56: the JSON printer left the field out | 6658c9e2 had fixed it meanwhile |
| Twice, with one seed, a restore was refused. The outpost had been destroyed in its first second, before its vault had a snapshot | The refusals lost nothing, and named the flag to go on with. The driver didn't read them | The driver gives that flag. The rule of one second still applies |
| A feed gave entries from before its start | An outdated rule. They were in doubt, and the changelog says that a feed gives those | The rule allows them, once and in order. The same record passes |
| In the upgrade, 68 checks of past balances failed at their bounds | An outdated rule. Each was answered by a replica of the fourth release, whose `as_of` includes its own time | The rule goes by each replica's release. The same record passes |
| A restore was refused because the folder was in use | The driver had begun two restores of one outpost at once | It takes a lock |

All tests that `promises.md` and the README name exist, but twelve were named in a package that they had left, where running them ran nothing.
`knowntest.TestTheManualNamesEachTestWithItsPackage` now checks that.

## Whether the checker can fail

We harmed a passing record in 26 ways, and it caught 25. The other harm had emptied a result that was empty already.
Moving the kills of one run 900 ms later broke the vault's rule 102 times.
