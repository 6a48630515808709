# Comparing replicas

Nothing compared the replicas of an outpost. We knew that they could differ: `SameName` ran inside apply, and
"Baɤa" matches "BAꟋA" with the Unicode 17 tables that Go 1.27 selects, but not with those of Go 1.26.

## When to compare

| Option | Why not |
|---|---|
| The leader's digest in each step | Followers learn that they differ, but not who is right. By then the leader has acknowledged up to a step's worth of payments |
| Check before a read | The ledger changes in place, so a read can see later commands than the one that was checked |
| Stop applying until each command is confirmed | It puts a round trip between commands |
| **Apply at once, and hold back what comes out** | Chosen |

Each command ends in a digest that covers the last, and replicas exchange these outside the log. An
answer waits for a majority at its index. A read asks afterwards, for the last command that had begun.

Three things came from asking how a wrong replica could harm the right ones.

- Its snapshot could be copied by a replica that joins, and the two would be a majority. So snapshots wait too.
- A wrong leader would find that its peers' history differs from its own, and commit a fork for everyone. So it proposes no control until it is confirmed.
- The first rule was to rebuild on any peer's word that a majority differs. But a replica that restarts on another release
  changes sides, and both sides would remember its vote. Now each replica of the majority must say so itself.

Acknowledgements now need a follower to apply, so they would wait behind its part of a step. The leader therefore
proposes a step only when a majority has ended the last. The news of a commit no longer waits for the next append, which
undoes a saving in [bottlenecks.md](bottlenecks.md).

## What to hash

Hashing all accounts at each command is out of the question, so the digest has the sum of their hashes. A sum also
ignores the table's order, which differs after a restart. `Accounts.change` takes an account out of the sum, and the end of the command puts it back,
so new code needs no call of its own. The sum is rebuilt when a snapshot is opened, which checks the snapshot.

Keys can't be summed from scratch, at hundreds of millions, so the digest has each record as it is stored and each
answer as it is given. The first draft lost the records that a step stores just before its snapshot is cut. Every
restart in the ledger's tests now compares digests.

A rebuild mends a divergence, and so would hide it from the simulator. There, one that no test planted fails the run.

## What else apply depended on

| Suspect | Finding |
|---|---|
| Unicode tables | The verdict travels in the command. Old logs use folding that leaves characters newer than Unicode 15.0 alone. Over every character, its hash is the same with both sets of tables |
| zstd | It changes stored bytes, but caps count pieces and payees, and chains cover entries |
| Memory caps and limits | Constants of the release. Tests now pin them to the format |
| Map order | Pruning tokens and rewinding freezes don't depend on it, and the trainer sorts |
| The network file | The lead and the step's limit are in the step. The genesis is not, and the first digest covers it |
| A fork's text, the archive's layout | They differ by release and by restart, so the digest leaves them out |

## Entries of an unknown kind

At first a piece's kinds were checked when it was decoded, and we believed that a coded block can't be looked into without its
model. So such a block was parked unchecked, and forked against any copy with another chain. A repeat of what was held did the same,
since only its chain is compared. But the kinds are the first column, and need no model. Every piece is now checked as it comes, which
also works if the new kind has fields that this release can't decode. Of 42 pairs of a piece and an order of arrival, 20 had failed.

## The cost

Before and after, in turns, on 32 cores at a load average of 17 to 70 from other work. That noise is larger than
most of the differences.

| | Before | After |
|---|---|---|
| `steady --outposts 2 --rate 100`, `ack_p50_ms`, four runs | 1.9 to 3.9 | 2.0 to 2.9 |
| The same, `ack_p99_ms` | 8.7 to 11.8 | 5.9 to 10.3 |
| The same, CPU seconds | 36 to 51 | 46 to 61 |
| `capacity --outposts 1`, million a second, three runs | 0.89 to 1.08 | 0.96 to 1.19 |
| `BenchmarkCatchUp`, CPU ns an entry that was held | 222 to 269 | 241 to 257 |
| `failover --outposts 1 --rate 30`, `kill_gap_ms`, eleven runs | 26 to 54 | 25 to 50 |
| The same, `pause_gap_ms` | 403 to 661 | 391 to 636, and once 1,130 |

The clear cost is about a quarter more CPU when payments come singly, from six more small messages for each command. An earlier `steady` run
had a p99 of 51 ms as the load rose to 55. Neither that nor the long pause came again, and neither is explained.
Acknowledgements during a catch-up have not been measured with digests.
