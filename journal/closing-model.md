# Checking the closing protocol

## The problem

The first restore protocol was patched four times and still forked ([restore.md](restore.md)). Its
replacement is Paxos among acceptors that can forget everything, and had had only a review on paper.
It is now checked twice: the rules by Spin, in `model/`, and the code by `sim.TestRandomRestores`.

## The Spin model

`model/check` runs what CI runs, in about four minutes of CPU time. `model/check --full` adds the large scenarios, for
over 100 million states in all. `model/scenarios` lists them, and `model/state.pml` lists the properties.

| Choice | Why |
|---|---|
| Ballots, entries and closings are tables that only grow, with no channels | Acting on any row at any time is loss, delay and replay at once, with no queue to bound |
| A backup is made up at the restore, from what its outpost ever had final | Taking one in every state would multiply the states by themselves |
| Watermarks are raised when someone needs one, and a dead life's are endless | It spares every state in which one is heard and not yet used |
| "Can always finish" is an assertion: some step is open that needs no replay | Such steps use something up, so no fairness or cycle search is needed. Rival closers can still outbid each other for ever |
| Ballots of slots that no quorum can return to are forgotten | Otherwise every way of deciding one closing multiplies the states of the next |
| Scenarios come from the environment | A build takes longer than most searches |

| Scenario | Outposts | Payments | States |
|---|---|---|---|
| One is lost | 3 | 2 | 170,586 |
| One is lost twice | 3 | 2 | 15,877,461 |
| One is lost three times | 3 | 1 | 32,883,270 |
| Two are lost, and one has spent the other's credit | 3 | 2 | 11,789,345 |
| Two are lost, and one has spent a survivor's credit | 3 | 2 | 10,586,977 |
| All are lost | 2 | 2 | 1,401,743 |
| All are lost | 3 | 0 | 4,576,943 |
| One is restored while it still runs | 3 | 2 | 1,337,804 |
| Rival successors | 3 | 1 | 21,355 |
| A retirement and another outpost's restore | 5 | 0 | 762,332 |
| A retirement whose whole quorum is lost | 3 | 0 | 14,609,094 |

Each search is complete within its bounds, which include seven ballots at a time. States are stored as hashes, so a
collision could hide a few. Thirty-one rules are left out one at a time, and each must break its property. Eight of them are about
[credit advices](advices.md).

### What it changed

Most of these came up while the model was being written. Each has a weakened rule that Spin catches.

| Flaw | Rule |
|---|---|
| A restored outpost followed a ballot older than its own loss, and so missed credits that it had shown and spent | A ballot names the lives that it opens |
| An old copy that still ran "proved" that a decided closing was not, and a second one was decided | An outpost that the closing cuts is no witness |
| With all lost, the lowest floor stood for what had been shown, and reads went back in time | The highest kept stamp stands for it |
| An old copy spent a credit made after its payer's promise, and no cut was legal | Needs cover every survivor's final entries |
| With all lost, two lineages could each wait for the other | One side is restored again, which is now left to the operator |
| An old copy's backup had entries final above the floor | Learning a closing rewinds to the floor |

Retirement is modelled ahead of the code. It needs three more rules:

- A proposal carries the outposts that were left out of any ballot for it. They are no witnesses, and need not hold its Needs.
- A life opens only if it accepted that closing and holds its Needs. Otherwise it draws a new life.
- A retired stream is rehearsed in later closings, and may be cut again.

### Ranks

Ranks decide who is heard, and never what is safe. They have a small model of their own, since in the main one they would multiply
every state. In 1,758,718 states, `ranks.pml` shows that three restored outposts in a line come to hear each other, whatever reports
of dead lives arrive, and through a restart. A model of which branch gives way went with that repair, and is at 3bbeb9b.

### What it doesn't show

- Three rules are there by argument alone: the last two above, and that a life holds Needs before it accepts. Their
  counterexamples need more losses than a search could reach, and none turned up in 10 million states each.
- Leaving out three rules broke nothing in the scenarios tried. Holding a cut stream before accepting adds only
  durability, a floor above what was shown is implied by waiting to serve, and passing on another's echo of a rank only saves time.
- It has no balances, keys, account openings, or backups that contradict their peers, and so no use for `Answer.Relied` or the check of a backup.
  A last disk is a backup there, since its tail never enters the protocol.
  No disk is put back by hand either, so the halt at a missed closing is shown only to spare sound outposts. One ballot retires one outpost.
- No promise covers an old copy, or a running outpost that was retired. If that retirement's whole quorum
  is then lost, it can go on under a lineage of its own.

## Random restores in the simulator

Outposts are lost alone, in the dark, in pairs, all together, and again during their recovery. They come back from
any earlier backup, from a surviving disk or from their peers, among frozen old leaders, replayed datagrams and
the usual faults. Clients repeat old requests throughout, and every request once more at the end. A seed takes 2.7 s of CPU time.

A second checker for such runs would have been weaker than the first. So `check.Restores` works out from the
final history what was lost, requires an excuse for it, and hands the ordinary checker all evidence that no lost entry can have touched.

- An acknowledged entry may be lost only if no peer that outlasted the recovery held it and the backup lacked it,
  or if it follows a payment that needed another lost entry.
- A read at a life that was later lost is excused from the hash and balance checks once a doomed request has been sent. That is two
  thirds of reads, since many runs lose everything. They must still find every kept payment, and the final position may fall only by doomed requests.
- An acknowledged entry may change its id if a salvaged disk kept it in its place. No id may ever name two payments.
- After all outposts are lost twice, backups can be of different branches. The run then plays the operator, and the payments of the side
  that it gives up are excused. No outpost may give up a closing by itself.

### What it found

| Fault | Seeds that failed |
|---|---|
| A backup replayed a refusal, though a later incarnation had paid the request | 20 of 200 |
| The same, after a lineage was given up | 1 of 300 |
| A dead life's rank kept its successor's reports out for ever, in three ways | 3 of 200 |
| A late note of an abandoned lineage halted a new life as forked | 2 of 600 |
| A kept payment credited an account whose opening was lost | 1 of 200 |

The last had a sibling at survivors that heard of an opening after the cut. In a third form, a cut for a lost credit drops an
opening that a survivor has already paid. [That account is opened again](restore.md#an-opening-that-is-cut-after-it-was-paid), and the checker
allows such an entry only where an acknowledged opening is lost and another outpost has paid it.

Branches seldom meet in the usual mix, so 200 more seeds were run in which every loss takes every outpost. One got stuck,
since two restored outposts each trusted their own version of a stream, and one came from a last disk with an uncommitted tail.
In another such run, late datagrams contradicted a tail and raised a false fork. [restore.md](restore.md#a-last-disks-tail) says how tails are kept out now.

### Planted bugs

| Bug | Seeds of 20 that failed | By |
|---|---|---|
| No `possible_duplicate` | 19 | Rule `retry` |
| Serving before the history has caught up | 17 | Rule `growth` |
| Ids without incarnations | 15 | Rule `unique-id` |
| Survivors go on finalizing | 7 | Fork alarm |
| Labels are ignored | 2 | Fork alarm |
| No accepted closing is adopted | 1 | Rule `loss` |
| A surviving disk is copied only to its commit index | 1 | Rule `loss` |
| The closer doesn't wait for entries that peers hold | 0 | Only `closing.TestTheLeadersNextMove` |
| No rehearsal | 0 | Only the two `sim.TestTwoRestoresKeepNoPayment…` tests |

Random runs seldom part a payment from its credit, since whoever relays the one relays the other: about one seed in 500 does.
