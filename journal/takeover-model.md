# A model of the takeover, and of three replicas of four

A model wrote this page and the Spin model in `model/takeover`. This page is the design as it stood before the code. [buildings.md](buildings.md) says what was built, and how the model has changed since.

**The problem.** An outpost in two buildings has two replicas in each. Every majority has a replica in both, so the pair that survives a fire holds every
acknowledged entry, but it is no majority. It should go on alone at one command. And after a power cut, three of the four should go on without waiting for the last.
The first design was a table of rules. We wrote it in Promela, tried every order of steps within small limits, and left each rule out in turn.

## What the model changed

"Left out" names the mutation in `model/takeover/scenarios` that brings the fault back. We found these by reasoning while we wrote the model, and Spin then confirmed each.

| The first design | What goes wrong | Now | Left out |
|---|---|---|---|
| Three of four go on after a leap of terms | A1 acknowledges an entry to the leader B3, and goes back to an old disk. It hears A2 and B4, which lack the entry, and counts as current. B4 then stores the entry, and B3 commits it on A1's forgotten word. It is only in building B, and a takeover by A loses it | Both peers store the leap, and then show their logs again | `FENCE_THE_PEERS` |
| The new placement settles on two peers | A copy of A1 starts in building B, and commits with that pair. B burns. The first A1 and A2 were cut off and know nothing of it, so they count as current and take over | The vault keeps the placement, in place of the fourth replica | `RECORD_THE_START` |
| The vault shows no later claim, "as at a cold start" | Today that check only keeps a replica from serving, and a peer can waive it. An old copy of A1 still votes and acknowledges for the old pair | The replica itself asks, before it takes part in Raft | `NO_LATER_CLAIM` |
| The vault shows no later mark. The first model left that out | Two disks go back together, and go on with a third that lags. They overwrite entries that the vault has | The replica checks the marks itself, before it takes part in Raft | `REACH_THE_MARKS` |
| A replica that has heard every peer needs no vault | Both survivors' disks are put back after a takeover, beside the old pair | It asks the vault, unless the other replica of its building is current | `MATE_OR_VAULT` |
| Three of four, in any group of four | The group has shrunk to three, and the old disk counts the removed replica | Only if the logs that were shown end with four voters | `ONLY_AMONG_FOUR` |
| The survivors meet each membership since the last committed entry | A2 is added to A1, B3 and B4, and A1 learns that this is committed. The leader B3 has yet to apply the change, and commits another entry with B4 alone | The membership before the last committed change counts too | `MEMBERS_BEFORE` |
| Both survivors abort, and only before either has stored the membership | One survivor dies halfway. The other can never return, and the claim blocks the other side | One may abort alone, until it has voted in the new group | `ABORT_ALONE` |
| A claim is voided | A claim that is still on its way lands after the abort. And an object never changes, so a voided key can't be used again | Records form a chain, and the void is written even if no claim is there | `VOID_EVEN_IF_ABSENT` |
| Nothing on an old disk during an abort | A1 aborts, the other side takes over, and A1 goes back to before its abort | A start with an unfinished takeover asks the vault | `RECHECK_THE_CLAIM` |
| The operator's word is that the other pair is stopped for good | That pair took over, took payments and then burnt. The word is true, and the payments are lost | The word is also that it never took over | `WORD_COVERS_THE_PAST` |

Two rules were stronger than safety needs:

- **A survivor may show its log as soon as it has itself left.** It need not wait for the other, which saves a round.
- **The old pair need not halt.** In the model it never does. What matters is that the two groups ignore each other's Raft messages (`SAME_COUNT`). Halting is still the clearest thing to tell an operator.

We guessed wrongly that the leap only keeps evidence, and that the next term would be safe once the peers are fenced. The unheard replica may be campaigning two terms ahead, and with two old disks in turn that loses an entry (`LEAP_THE_TERMS`).

**Three of four has a price.** Hearing every peer survives two old disks at once, and three of four does not. Nor does a bare majority survive one old disk among three or five. The check shows all three failures,
and that hearing every peer holds in each case. [The review](#what-a-review-adds) says what to do about that.

## What is stored

**In the vault**, a chain of records for each lineage, `takeovers/LINEAGE-SERIAL`. A writer reads the whole chain, and puts the next serial number with a write that fails if that exists. If it fails, the writer reads and judges again.
So each record is judged against all earlier ones, and a write that arrives late fails once the chain has moved on. The chain is never pruned. A claim **stands** unless a later void names its attempt.

| Record | Has | May be written if |
|---|---|---|
| Claim | The attempt, the survivors with their placements, and the count of takeovers that it makes | The standing claims number one less. No void names the attempt. No start has a later placement of a survivor |
| Void | The attempt | Always |
| Start | A slot and its new placement | The standing claims number as many as the disk's takeovers, and no void names an attempt that the disk has not finished |

**On a replica's disk**, the count of takeovers, and the last attempt with its phase: left, stored or aborted. Each change of these must advance the log's sequence number, so that the witness exposes a disk that has forgotten it.
An attempt is **finished** once the replica knows its entry to be committed.

**In the log**, the takeover's entry. It is a change of members that names the attempt, and it takes effect when it is stored, not when it is committed.

## The takeover

Only a replica whose disk is intact and current, or vouched for, takes any of these steps.

1. **Leave.** Each survivor draws a random number, stops Raft, and syncs that it has left. Only then does it answer with a **report**: the number, its placement, count, term, last entry and commit index, and its changes of members.
   It may repeat the report after a restart. The **attempt** is the pair of random numbers, so a survivor that forgets and leaves again is in another attempt.
2. **Judge.** The two counts must be equal. The **source** is the survivor whose last entry has the higher term, and then the higher index. Take the higher of the two commit indexes, and the last change of members up to there.
   The survivors must meet every majority of the membership before that change, of that change, and of each later one in the source's log. Count by slot, and not by Raft id. A takeover's entry has no membership before it.
   Clearing a slot's mark is a change too, so a finished change of size no longer counts against them. If they fail this, they can only abort.
3. **Check and claim.** The vault must have no mark or snapshot that the source's log lacks, as at a cold start. Then write the claim. If the answer is lost, read the chain: a standing claim of this attempt is as good.
4. **Store.** The source keeps its whole log, moves to a term above both survivors', and appends the takeover's entry. The other survivor then takes the source's log, entry and term, but only while it is still in the phase "left" of that attempt,
   and knows no later placement of the source. Each raises its count with the same write.
5. **Elect.** The pair holds an ordinary election, with a pre-vote, in a later term.

Every Raft message and hello carries the sender's count, and the attempt that made it. Raft messages that differ in either are dropped, and such a hello doesn't count as hearing that peer.

**Without the vault**, step 3 is the operator's word: the other pair is stopped for good, it never took over, and no copy of a survivor has run elsewhere. The pair claims as soon as the vault answers, and halts if it can't.
If the word was false, both sides may commit until then. The model shows only that nobody commits against the side that the vault lets stand.

**Abort.** A survivor may abort while it has cast no vote in the new group, not even for itself. It syncs the phase "aborted", and in the same write drops the takeover's entry and lowers its count, if it had stored them. It keeps its term.
Then it writes the void. Only once that is in the vault does it return to the old group. The other survivor does the same when it sees the void, whether or not it has voted.
Once both have voted, the loss of one is an ordinary lost majority, though the one that is left can take over from the pair once it knows the first takeover to be committed.

**The way back** is the ordinary addition of empty replicas, one at a time. The model does that, and then has the other building take over.

## A start with no witness

Today's rule stays: the replica goes on once it has heard every peer. It must now first write a start record if its attempt is unfinished, or if the other replica of its building has not shown a current disk.
So a whole building's reboot needs the vault, in an outpost that has one.

With three of four, for a replica that has no unfinished attempt:

1. Hear two peers whose disks are not empty, and give the fourth replica [its time](#what-a-review-adds). Leap from the highest term that they or this disk have, and draw a placement.
2. Send both the term and the placement. Each peer syncs both, which deposes it if it leads, and only then shows its log. Forget what was shown in step 1.
3. Go on once two peers that are not empty have done so, unless the last change of members in one of the three logs leaves any number of voters but four, or a marked slot. They need not be current.
4. Check that the vault has no mark or snapshot that the furthest of the three logs lacks, and write a start record. With no vault, or one that refuses or is silent, wait for the fourth replica.
5. Take part as today: spend the vote, vote only for a log that has reached those of step 2, and count as current once this log has.

## Where it goes in the code

`raftgroup/disktrust` has today's rules with no I/O. Three of four is a third case of `heardEnough`, with a stage between drawing the placement and `placementIsKept`. `Report` gains the fence's term and the count,
`Step` gains a request for a start record, and the vault's answer is one more event. The takeover's phases fit a second machine beside it, which only asks whether the disk is current.
`TestThreeOfFourAreNotEnough` pins today's behaviour, and must change then.

These differ from the model, and need tests of their own:

- The model's takeover moves one term up. The code should leap, so that a returning disk of the old pair is set aside and not overwritten.
- `Vouch` leaps today, and the model's doesn't. So "has not voted" needs a flag of its own, where the model compares terms.
- The model copies the source's log in one step. The code must raise the term first, and must survive a crash or an abort halfway through the copy.
- In the model the commit index is never forgotten at a restart, and a request and its answer are one step. Only the leader's count of the answers comes late.
- The model has no snapshots, reads, learners or serving, and today's rule for a group of five to go on beside a leader is not in it.
- It covers pairs. Among three survivors of six, one can't abort alone, and one current neighbour proves too little.

## What a review adds

Another model read the Spin model against the code. It added `REACH_THE_MARKS`, and the checks that no scenario holds for nothing. The rest of this section is reasoning, and Spin has not checked it.

**Build three of four, but only as the last thing to try.** Two old disks of four are no minority, so docs/promises.md does not cover them. But one act makes them, as when a building's storage is put back to a snapshot.
No rule can survive that without the fourth replica: if A1, A2 and B4 had an entry, then B3 and the old A1 and A2 show just what they would if it had never been made. Today an operator vouches in that case, with the same risk. So:

- Wait for the fourth replica first, for about 30 s, and for as long as either peer's hello says that it hears that replica. As first written, the rule would lose entries to a machine that only boots a second later.
- If the fourth shows its disk before step 5, count its log too.
- Check the marks, as in step 4. No peer may waive that. The loss is then at most what the vault lacked, as after a vouch.
- Keep the leap, so that the fourth replica sets its data aside when it returns. Test on real processes that `backup compare` then gives the lost payments.
- Say in docs/promises.md that an outpost of four survives one old disk while a machine is down. Say in the runbook that all four must run when disks are put back.

**The code lacks these things, which the model takes for granted.**

| The model | The code | So |
|---|---|---|
| A write fails if its key exists | `Store.Put` may replace an object. A folder renames over it. A bucket takes a refusal for success, and drops the condition if the server has none | Add a call that creates or fails, with `link` in a folder. Some servers ignore the condition, so prove it with two writes before each claim. A vault that fails counts as silent |
| The chain is read whole | A listing may be out of date | Get each serial number in turn, until one is missing. Only a write that succeeds proves that the end was reached |
| The chain lasts for ever | A vault can be moved, created again, given up or put back, and may burn with its building | With an empty chain, a pair that took over can never write a start record, and the old pair can. Keep the standing claims in the log, and write them before anything else is shipped to a new vault. Model that |
| A killed replica is still current | Its witness stands only once it has heard a majority, which two of four are not | A survivor that restarts needs a vouch, as one that reboots does. The command must ask for that, even halfway through. A vouch leaps and draws a placement, so it must not end the attempt or the right to abort |
| Members are part of the log | `Seats` only rises, by index, and spreads in hellos | An abort could not undo the takeover's seats, and the old pair's may have a higher index. Order seats by the count first. Store the pair's only once the attempt is finished, and merge no placements from another count |

`CAN_FINISH` asks only that a majority takes part, with one current disk. `NEVER_TAKES_OVER` and `NEVER_GOES_ON` show that some run also commits, but not that every run can.

## What is checked

| Property | Says |
|---|---|
| `ONE_HISTORY` | All that is ever committed, by anyone, lies on one log |
| `NOTHING_LOST` | The first leader after a takeover has every acknowledged entry |
| `ONE_SIDE`, `VAULT_AGREES` | What still holds after a false word, or a false vouch |
| `CAN_FINISH` | Every run ends with a group that can serve |
| `NEVER_TAKES_OVER` | Must break, which shows a commit after one takeover, after two, and after the way back. Each of CI's scenarios with survivors is run again for it |
| `NEVER_GOES_ON` | Must break, which shows a commit by three of four |

`ONLY=takeover model/check` runs 32 scenarios that must hold, 34 with a rule left out, and 33 that must break as designed. That took about 85 s of one core by a rough local timing.
`--full` adds ten, with 96 million states in about 9 minutes. States are stored as hashes, so a search can miss a few.

| Scenario | States |
|---|---|
| A takeover beside the old pair, with two payments and an election | 523,541 |
| During two changes of members: removals, or an addition | 447,184 and 127,823 |
| Both sides try; with an abort; with an old disk that forgets it | 236,859; 117,748; 344,329 |
| A wiped disk that is rebuilt; a copy that ran elsewhere | 364,520; 120,157 |
| Back to 2+2, and the other building takes over | 873,254 |
| A power cut with a machine down and an old disk | 1,465,652 |
| Two old disks in turn, while the fourth replica campaigns | 1,550,295 |
| `--full`: both sides during two changes of any members | 8,265,863 |
| `--full`: two old disks in turn, one of them any copy | 20,325,045 |
| `--full`: both sides, an abort, and any copy of a survivor's disk | 32,493,897 |

The limits are small: at most two payments besides each leader's first entry, two elections besides the takeover's, three changes and two old disks. No scenario has every kind of fault at once.
