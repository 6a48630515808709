# Banks' positions

Written by a model.

## The problem

A clearing house settles between banks, and the ledger summed only between outposts. A bank was a set of ranges in one outpost's private state, so no other outpost and no auditor could know whose an account was.
The targets were a position in 2 s for a bank of a million accounts, and no cost to a payment.

## Where the name lives

| Option | Outcome |
|---|---|
| In the banks' part, with a step that writes entries until the stream agrees | Rejected on paper. A restore can bring back an old part beside a newer stream, and the step would then undo a renaming, or give a replaced bank its accounts back |
| **Only in the stream** | Chosen. The command that changes a bank writes its entries, and a token's name is looked up among them. A restore needs no rule of its own |

One step remains, for banks from before format 7. It records only a bank of which the stream says nothing.

An assignment has one range, so its memo stays within 140 characters. Accounts of no bank count as one more bank for each outpost, which is what makes the nets add up to zero.
Covers have their own column. Counted as payments, as between outposts, they would have made some party's position differ from its accounts' balances.

## How the sums are made

| Option | Outcome |
|---|---|
| A matrix by pair of banks in each stored point, as for outposts | Not built. It adds two look-ups to every entry of a catch-up, in assembly too, and a point would grow with the square of the banks |
| Decode the period on each read | The first thing that works, and still the fallback. Its time grows with the period |
| Cumulative sums in a background index | Not built. A rebuilt replica would have to read the whole cold history before it could answer about yesterday |
| **Sums of each span of 2^20 entries, in files that are a cache** | Chosen. A read decodes only its two ends. A position starts from the last stored set of balances, so it needs no older history |

A file is keyed by its stream's chain and by the assignments up to its last stamp. The chain alone is not enough: a restore of Mars can drop an assignment, and so change whom Earth's unchanged entries paid.
`TestNoSumOutlastsTheAssignmentThatARestoreLoses` has that case.

A period by dates is no prefix of the history when outposts have leads. Adding up the accounts' balances at such a cut gave a figure that the flows didn't explain, if an assignment lay near the cut.
So a position is defined as the sum of what each entry did, and is reached from the stored balances by going forwards in some streams and back in others.

## Measured

These figures are rough: one run, with the whole network on three cores of a busy machine. No quiet machine has timed them yet, so the manual has none.

    go test ./internal/cli -run - -bench Scheme -benchtime 1x -accounts 2860000 -payments 1000000

The bank had 1,001,000 accounts. Each time includes the command's start.

| Command | Seconds |
|---|---|
| `settlement --banks`, for the whole history and for a period | 0.69 and 0.56 |
| The same with the cache deleted | **2.03**, against a target of 2 |
| `statement --all-accounts --json`, for a period and for the same entries as a day | 6.6 and 5.7 |
| One account's camt.053, for a period and for a day | 0.14 and 0.13 |

That history had only 3.9 million entries. Stored balances lie 32 entries apart for each account, so at this size a replica with no cache may have to decode 90 million for its first position.
The cost to payments was not measured. Their path has no new work, but once a network has a bank, each replica decodes every final entry once more in the background.
