# Joins and leaves amid restores

A model wrote this, after [the first search](joining-and-leaving.md). It ran several hundred more seeds, and scripted the loss of a join in `lab/sim/lost_join_test.go`. Two of the first five scripts failed, on a case that only one seed reached.

| What went wrong | The rule that replaced it |
|---|---|
| A lagging or restored replica called a newcomer's account invalid, even in the retry of a payment that had been made | To deny an outpost's name is a linearizable read, once for each call. The ledger judges a payee's slot, and the proposer doesn't |
| A later copy kept a newcomer's entries after a closing had dropped its join, and made them final. The first search's fork seems to have had the same root | No outpost takes in a stream whose join it lacks, and a closing that drops a join drops that stream |
| A stream with no join could open with a tail and covers, for which nobody waited | It opens with nothing, and its tail is made again after its next join |
| The last founder was restored from before two joins, and went on alone while both newcomers served | Each replica's folder lists who has joined, outside the data, as it does for keys |
| A leaver's early release stopped short behind over 256 overdue credits. The next step freed the credits that it had passed, with no date | Nothing is released early until the overdue credits fit one release |
| No link carried a retired outpost's stream to a newcomer, since each waited for a quicker path from its home | Every link carries it |
| A restored outpost heard "retired" before the join, closed the link, and left the leaver out | A retirement counts only with the last entry, unless the site says that the outpost never joined |
| A closing left out one leaver on the word of another that it left out too, and so counted none of its entries | Only a participant's word counts. A restored outpost also outbids a ballot that waits for one that has gone |
| The second of two newcomers heard the first one's site before its own, and closed its only link | A site takes no link from a later newcomer that has no edition yet |

An unknown outpost's name is still `invalid_account`, and is not recorded under the key. A key's fingerprint has the payee's slot, which such a name lacks, and a typing error would use the key up.
As after any invalid answer, an earlier attempt that is still on its way may yet pay, if the outpost joins and opens that account meanwhile. The Go client reports `unknown` after such an attempt.

One case has no remedy. If every older outpost comes back with data, folders and a network file that all predate a join, nothing there can know of the newcomer. They go on without it, and it halts once it hears of that.

## Keys and replicas in the checker

Neither change makes an entry, so the history that `verify` replays has nothing to say of them. A rule for them in `lab/check` would only compare a status with itself. What either can break is checked already.

| A fault in | Would show as |
|---|---|
| A change of replicas: two majorities, or a voter that lacks the log | `exactly-once`, `retry`, `read`, `linearizable` or `prefix`. `verify` finds the first from receipts, and the last from histories and checkpoints |
| A rotation: a link that stays shut | A storm that doesn't converge |
| A rotation: an old key that still opens a link | `awaitOneKey`, which ends each storm of keys, and looks at every replica |

`TestRandomUpkeep` makes all four changes in one storm. `TestRandomUpkeepWithRestores` has keys, joins and leaves with restores from every copy. No random test changes replicas amid restores; one scripted test does.
