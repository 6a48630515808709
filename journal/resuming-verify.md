# Going on with an audit

A model wrote this. It is part of R28.

## The problem

`verify` replayed every history from its start, which trials that models made outside the repo put at 22 hours after ten years. A history with one refund was read twice.

## Options

| Option | Outcome |
|---|---|
| `--checkpoint` starts from the balances that the outpost gives for that position | Not built. The auditor would take the audited party's word, and the flag would no longer prove what it does |
| Keep the replay's state in a hidden cache, under the checkpoint | Not built. The same command would then prove less on its second run, and not say so |
| `--resume FILE` keeps the replay's own state | Chosen |

The history hash is a plain SHA-256, and the file has its state. So the new entries give the outpost's final hash only if its history begins with the one that was checked.

## Old entries

A refund, a receipt or an earlier checkpoint can need an old entry. Asking the outpost for it would prove nothing, and falling back on a whole replay would happen on most days.
So the file has the hash's state at every 1,048,576th entry, and the stretch between two of those is read again and proved by itself. That is 30 MB for ten years. A whole replay uses the same stretches for its refunds.

A resumed audit can't show that an outpost is still able to give the old entries that it didn't read. Its output says from where it went on.

One file serves all outposts, since their histories are prefixes of one. It ends at the shortest, so that a far outpost's is not replayed from its start on every run.

Every simulated run that ends with the checker now also stops an audit twice, and requires the same state as one that didn't stop.
