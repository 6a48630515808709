# Checking holds, banks and rotations against a record

A model that wrote none of these features wrote this. It recorded every call and answer while real processes failed, and compared each with the final history.
The checker shares no code with the product, and is not in this repository. Some of the load went through the Go client, with short deadlines and no repeats.

| Commit | Storms | Calls | Restores | Storms that failed at first |
|---|---|---|---|---|
| b62f3a94 | 7 | 390,829 | 3 | 1 |
| 89884c93 | 14 | 953,860 | 20 | 3 |
| f199570a | 16 | 875,485 | 23 | 2 |
| a6da4d66 | 10 | 516,986 | 19 | 0 |

Four of the first seven had only plain payments. Each storm had about a minute of faults, on four cores of a crowded machine.
We also harmed a passing record's holds, books, tokens and Go calls in 13 ways, and the checker caught each.

| What was seen | Cause | What changed |
|---|---|---|
| Twice, releasing a new hold got `possible_duplicate` | **A bug.** A release has no amount or memo, so one that lost its key matched every later one between the same accounts | Fixed in f199570a. A hold from before that entry can still match, and needs `allow_duplicate` |
| A released hold gave `hold_expired` after its time | The manual could be read either way. The money is free in both | The manual and the rule say so |
| A restore was refused, and the network never converged | The driver rebooted a replica in mid-restore | It takes a lock |
| `IssueToken` was `rejected` during a restore | The manual says so, and the rule didn't | The rule allows that. The same record passes |
| A trial balance differed from the balances at `final_position` | It was right at its `as_of_position` | The rule uses that, and checks that it isn't stale. The same record passes |

Once, `replica add` said to upgrade an outpost that was all on this release, probably because a replica had just restarted. It changed nothing, and a second run worked.

No storm made a cover, and replicas installed only three snapshots, so those paths are untried or thinly tried here.
