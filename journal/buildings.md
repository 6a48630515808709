# Buildings, the takeover, and three replicas of four

A model wrote this page and the code. [takeover-model.md](takeover-model.md) has the rules as a Spin model first gave them. This page says what was built, and where that differs.

**The problem.** A site that burnt lost its last second of payments, and then served nobody until every outpost had answered its restore. Replicas in three buildings already avoided both, but nothing knew of buildings.
Two buildings need more: every majority of 2+2 has a replica in each, so the surviving pair has every acknowledged payment, but is no majority.

## The takeover: choices

| Question | Options | Chosen, and why |
|---|---|---|
| How the pair agrees on a log | The model's source copied its log to the other survivor, outside Raft. Or both only store who the members are, and hold an ordinary election | The election. It needs both votes, so the winner has the further log, and Raft's own code brings the other up to date, by snapshot if need be. No copy can be cut off halfway, and an abort changes no log |
| How a survivor leaves | Close and reopen the replica, or drop Raft's messages in place | In place. A reopening replays the log since the last snapshot, twice, inside a budget of 5 s |
| Where the record lives | A file of its own, `placements`, or `identity` | `identity`. A damaged `placements` is written again, which would forget a takeover. The previous release refuses the new version of `identity`, and would have ignored a new file |
| The vault's chain | One record for each event, all read in turn, or each object holding the whole state | The whole state. Every reboot adds an object, and a takeover reads only the last |
| What a void names | The attempt, or the survivor's own ticket | The ticket. A survivor can then abort before it has heard its partner |
| A vault that is new | Claims in the log, or in each replica's record | The record. A rejoining replica inherits them from a hello, and snapshots keep their format |
| A disk with no witness, halfway through | Ask the vault whether the attempt was voided, or wait for a vouch | The vouch. The takeover lasts under a second, and the command asks for a vouch anyway |
| "The membership before" a committed change | Keep it in snapshots, or work it out from the marks | The marks. A change of size is marked until it is over, and any other change exchanges an id or passes through a learner |
| The old pair | Halts, or rejoins | It gives its disk up as any stale replica does, and deletes nothing until it is admitted. The command marks it as removed, so that the way back is the ordinary `replica add` |

We also considered making the vault's claim the point of no return, with no abort after it. That is less code, but a survivor that died while the vault was slow would have stranded the other.

The model now has the election, the new vault and the vouch as built, and lets three of four go on after a takeover too.
With the election, `LEAVE_FIRST` and `LEAVE_DURABLY` no longer broke in their old scenarios, since the election compares the logs as they are then. They still matter for judging the members, and now break in a scenario that removes a survivor.
Two new mutations, `RESTATE_THE_CLAIMS` and `EMPTY_IS_SILENT`, cover a vault that is replaced.

Spin has not checked these:

- Telling the earlier membership from the marks. The model keeps it exactly.
- While the pair stands in for the log's members, a survivor gives up a tail from before a leap without setting it aside. One of two can't rejoin. That tail matters only if an earlier vouch was false.

## What went wrong

| Found by | What | Now |
|---|---|---|
| A random test | "Finished" reached the disk before the commit index did. After a restart the survivor counted the old four again, and could elect nobody | The attempt ends only once the disk has the takeover's entry as committed |
| A random test | The leader took a command before the takeover's entry. A snapshot then had the new term and the old members, and passed for a finished takeover | Proposals are refused until that entry is applied |
| A test that we sharpened after a mutation survived | Three of four went on although a log ended with a slot marked as leaving. We found no loss from that, but the rule says to wait | Any mark makes them wait |
| The model | A leader that only counted late answers wrote to a new vault first, and let the other side claim | The model now has the read barrier that the shipper always had |

We left out each of 28 rules in turn. At first eight mutations passed the directed tests, mostly because a second rule stopped the same run. Each now fails a test of its own in `raftgroup`.

After the first two mends, 2,000 random seeds of `raftgroup` passed, with 3,631 takeovers and 3,162 aborts. So did 60 seeds of the whole simulator with takeovers, and 60 on two, four and six replicas.

By rough timings on a busy machine, the first answer came 0.4 s after the command at 2,000 payments a second. With a vault that hangs and `--discard vault`, the command took 2.3 s, of which 2 s is its wait for the vault.

## What a review found

Another model read the code, and tried it on real processes.

| What | Now |
|---|---|
| An abort with `--discard vault` never sent its void. We had thought that its claim blocked only the other building. It blocked both for good, kept all four replicas waiting after any later power cut, and halted a pair that had then taken over on the operator's word | Every request to the vault, and every leader before it ships, first voids the tickets that the replica or a peer has aborted. The model's switch `hasty` lets a survivor return before its void |
| An attempt outlasts an order that fails, and it kept that order's `--discard vault`. So a failed abort, which asks for no confirmation, let the takeover go on with no claim while the other building was alive | The word counts only for the order that it came with |
| Both survivors may still be fetching cold files, which the other building and the vault have. If the vault was lost too, the command removed the only holders and advised erasing their disks | It leaves them listed, so that they rejoin with their cold files. `--discard history` gives them up |
| `outpost add` took no buildings, and `outpost move` dropped them without a word | Both take `--buildings`. Keeping the old names at a new site would have had `status` promise what nobody had said, so a move asks for them |

These held on real processes:

- Three takeovers in turn by alternate buildings, in a blackout and under a light load. The lost pair was cut off, paused or killed, and the last way back reused a number. Both kinds of key rotation and two power cuts came between them.
- The old pair's return, and its attempts to take over, with and without `--discard vault`.
- A restore from the disks of both sides, another takeover after that, and a restore from the vault alone.
- A takeover at format 6, just after an upgrade from 09e19816 in a blackout.

These held by reasoning alone:

- An early commit counts three real disks of four, and a fenced peer takes no announcement from an earlier term.
- The marks miss one earlier membership, which is three voters before a learner's promotion in a restored group. That group is not `durable`, so its leader takes no command.

Replicas on 09e19816 can't read a hello that has a fence or a record of takeovers. So buildings must be named only after the whole outpost is upgraded, as the manual says. Nothing enforces that, and we did not run such a mix.

## Receivers and the vault

A sender has one bit of news about the far receiver: whether the leader hears it. Options were a list of receivers with a bit for each, or a copy to every receiver. The first changes the status on links, and the second divides a 2 Mbit/s link by three.
We send to the receiver in the leader's building, for which that one bit is already right. The roster carries neither buildings nor their receivers, so `outpost add` and `outpost move` write them only into network files.

The vault has no building in the network file. No payment waits for it, and a takeover can do without it on the operator's word.

SeaweedFS honours `If-None-Match: *`: of eight rival writes to one name, one succeeds. A server that ignores the condition counts as silent, and `vault create` refuses it for an even number of replicas in buildings.

## Left out

- Three survivors of six, and survivors in two buildings, as in 2+1+1. `status` shows those losses as `stops`.
- A survivor that has voted, and whose partner dies in the milliseconds before the takeover's entry commits, needs a restore.
- Two vaults can't decide between two buildings. That is the case while a move of the vault has reached only some replicas.
- A whole folder that is put back from before buildings were named doesn't ask the vault before it votes. The next leader's check of the marks still halts it.
