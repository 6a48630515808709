# Planted bugs

A check that has never failed shows little. So each of these bugs was put into a scratch copy, one at
a time, and every harness was run against it. None of them was committed.

## The bugs

| Bug | How it was planted |
|---|---|
| Stamps from the clock alone | `NextStamp` ignores the watermark, the committed reading may fall, and the leader proposes its raw wall clock. Stamps still rise within a stream, or the store would panic at once |
| An uncommitted watermark | With no payment in flight, the leader advertises a step's watermark when it proposes the step |
| A watermark without its count | `Heard.Use` takes a watermark whether or not its entries are held |
| Acknowledging before fsync | The Raft log syncs each record only when it writes the next |
| Spending a credit that isn't final | A remote credit becomes available when it is first seen |
| A wiped replica votes | An empty folder is formatted as its founding member, and trusted |
| A read without ReadIndex | Any replica answers from what it has applied |

## What caught them

One run of each. "Seeds" is `sim.TestRandomFaults`, seeds 1 to 20, which all pass without a bug.
"Replay" is `trial.TestReplayOfARandomTrace`, and "trial" is `trial.TestStorm` with 30 s of load. A dash is a miss.

| Bug | `ledger` and `raftgroup` tests | Named tests in `sim` | Seeds | Replay | Trial |
|---|---|---|---|---|---|
| Clock alone | `SlowClockCannotStampBelowAWatermark`, `PlannedConjunction` | `FastLeaderDies…`, `LeaderAThenBThenAAgain` | 16 | - | Fork alarm, at 2.8 s |
| Uncommitted watermark | - | Only the new `UncommittedWatermarkNeverLeaves` | 0 | - | - |
| No count | `WatermarkAheadOfItsEntries…`, and one more | `LeaderAThenBThenAAgain`, `FullDisk` | 20 | Had not converged when stopped at 100 s | Fork alarm, at 0.4 s |
| Before fsync | `RestartsLoseNothing`, and six more | Only the new `PowerFailsAsAPaymentIsAcknowledged` | 3 | - | - |
| Credit not final | `RemoteCreditIsSpendableOnlyOnceFinal`, and one more | Three, through their load | 20 | Rule `spendable` | Fork alarm (an overdraft), at 26 s |
| Wiped replica votes | `StaleReplicaDoesNotVote`, and four more | `ReplicaReturnsWithoutWhatItAcknowledged` | 0 | - | Only its `ReplicaReturnsWithoutWhatItAcknowledged` |
| No ReadIndex | `IsolatedLeaderFailsRequests`, and six more | `DeposedLeaderKeepsItsSpaceLinks`, and two more | 16 | Rule `read` | A payment not found, at 0.06 s |

Three variants were run against the first three harnesses only:

| Variant | `ledger` and `raftgroup` tests | Named tests in `sim` | Seeds |
|---|---|---|---|
| The ledger ignores the watermark, but the node's clock still never goes back | The same two | - | 11 |
| Every replica advertises its clock as its watermark, even with payments in flight | - | 11 | 20 |
| Only the leader skips ReadIndex | Four in `raftgroup` | `DeposedLeaderKeepsItsSpaceLinks`, `LeaderAThenBThenAAgain` | 5 |

## What it taught

- **Nothing caught the uncommitted watermark**, not even `TestDeposedLeaderKeepsItsSpaceLinks`. It is
  one step early, and by the time another leader is elected its clock has passed it, so nothing is
  ever stamped below. The new test pauses both followers and compares what a peer heard with what is committed.
- **No named test covered fsync**, and only 3 seeds of 20 did: the power has to fail between an answer and the next
  record. The new test cuts it in the answer's callback. Real processes can't show this, as the page cache survives a kill.
- **Random faults missed the wiped voter.** It does harm only with one replica lagging and the other down, so it needs its script.
- **The clock has two guards**, R1 and a node's clock that never falls below the committed reading. With one
  removed the named simulator tests still pass, so R1 itself rests on the ledger's tests and the seeds.

## Can the trial's own model fail?

The product's fork alarm went off before the trial had a history to judge in three of the rows above.
So four more bugs were planted that the product can't notice, against `trial.TestLeaderThatIsCutOffShowsNothingStale`.

| Bug | Breaches reported |
|---|---|
| One key in 50 is forgotten | 21 |
| A payment of the whole balance is refused | 232 |
| Statements skip one entry in 50 | 14 |
| An available balance is sometimes one too high | 689 |

The run with the fsync bug found a real one that had nothing to do with it. When a gap in a stream
filled between two pages of a statement, the second page could show an entry newer than the first
page's last. The cursor pinned only the top of each stream. It now keeps the last row's place too.
