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
So a position was defined as the sum of what each entry did, and is reached from the stored balances by going forwards in some streams and back in others. That definition [was wrong](bugs/position-is-not-the-banks-money.md).

## Measured

Three runs on 32 quiet AMD EPYC cores. The bank had 1,001,000 accounts. Each time includes the command's start.

    go test ./internal/cli -run - -bench Scheme -benchtime 1x -accounts 2860000 -payments 3000000

| Command | Seconds |
|---|---|
| `settlement --banks`, for the whole history and for a period | 0.38 to 0.42, and 0.29 to 0.31 |
| The same with the cache deleted | 0.60, 1.72 and 1.80. One rough run on three busy cores took **2.03**, against a target of 2 |
| `statement --all-accounts --json`, for a period and for the same entries as a day | 4.3 to 4.4, and 4.2 to 4.4 |
| One account's camt.053, for a period and for a day | 0.07, and 0.06 to 0.07 |

That history had only 5.9 million entries. Stored balances lie 32 entries apart for each account, so at this size a replica with no cache may have to decode 90 million for its first position.
A rebuilt replica has no cache, and a period with no start then reads the whole history. Neither was timed.

## Review

By another model. Filling the cache as entries became final did slow a catch-up. It also ran on the snapshots' loop, where one assignment could keep a snapshot waiting for seconds.
It now has its own loop, and rests for four seconds after each span. Detecting a catch-up was rejected on paper: the debt would then be paid at full speed, beside live payments.

    taskset -c 0-3 go test ./internal/ledger -run - -bench 'CatchUp$/arriving' -benchtime 1x -entries 20000000 -bank

| | Million entries a second | CPU ns an entry |
|---|---|---|
| No bank | 8.4, 9.8, 10.1 | 256, 264, 302 |
| A bank, summed at once on its own loop | 8.3, 8.6, 9.0 | 314, 328, 340 |
| A bank, summed at the set pace | 9.4, 9.8, 10.7 | 245, 265, 274 |

The work is put off, not saved. Above 250,000 entries a second the cache falls behind, and a read sums what is missing. Payments with and without a bank were not compared.

The feed's checker had failed beside shops because it was told of no keys of captures or refunds, and expected a key on the money that a closed account sends on. The feeds were right. Half the seeds of `TestRandomBanks` now have shops.
Seeds of `TestRandomBooks` take 8 to 33 s each or more on a busy machine, of which the books are about 6%. None of about 25 hung, so the earlier timeouts look like the whole test's limit.

## Many banks

The release check's script for 300 banks of 16 ranges found a restart of 27 s, where the limit is 5. `HoldingsAfter` took each assignment from every name in turn, and a new bank calls it several times on the apply loop.
So the 300th bank held payments up for about a third of a second, and a restart replayed them all. It now marks each run of accounts with its last assignment, in 4 ms for those 4,800. A property test compares it with the old rule. These are rough local figures.
