# A root for each outpost, and new keys for a move

A model wrote this entry and the code.

## The problems

Both were known issues, each with a test that was expected to fail.

1. After `keys rotate --now`, browsers and other plain TLS clients trusted the stolen disk's certificate for up to two years. It chained to the network's one root.
2. `outpost move` wrote the keys that the network's admin folder knew of. If the outpost's own folder had ended those, the stolen disk was a peer again.

A fix had to work in a blackout, from an outpost's own folder, and with replicas on 09e19816.

## Options for the root

Only the last was built. The others were judged by reading, and have no numbers.

| Option | Outcome |
|---|---|
| Sign the network's root again, with a name constraint that excludes the outpost | One file would still serve every outpost. But RFC 5280 lets a client ignore a trust anchor's constraints, and an outpost's own folder lacks that root's key |
| Two certificates in a replica, chosen by the name that the caller asks for | A replica on 09e19816 shows only the first. An admin folder that had missed the rotation could no longer ask which keys are in use |
| A new root, endorsed by the folder's own authority | An outpost's own authority has a path length of 0, so replicas would refuse the chain |
| A new root, endorsed by the network's authority | Built. The root's name is that of the outpost's authority, which 09e19816 already accepts in the middle of a chain. No replica or client had to change |

An outpost's own folder can't make an endorsement, so `keys export` gives it one for each of the next 1,000 generations.
A folder that 09e19816 exported has none. Its `--now` still works as before, and says that it could not replace the root. A replica refuses any other certificate from it that would leave a root which clients trust.

Every outpost has a root from its founding, and not only after a theft. A browser that needs two outposts would otherwise have to keep the network's root, and with it the thief.

**The trial.** Real processes on loopback, with a receiver, and the only neighbour paused. `--now` was killed at ten moments and run again, and the stolen replica was then started at its old address.
With the new `mars.ca.crt`, curl, Node, Java, Python with strict checks, the Python client's trust, the Go client and the console in Chromium each accepted a sound replica, and refused the stolen one.
The first `ca.crt` went on accepting the sound replica. The replicas ran 09e19816 or this release.

## Options for the move

| Option | Outcome |
|---|---|
| Ask the survivor, and write the keys that it knows of | Not enough. The survivor may have been no neighbour, or dark. Kept as one source, with signed cards so that a false one is passed over |
| Read the cards in the restored copy | Not enough, since there may be no copy. Kept as another source. It scans the snapshot and the log, since opening a ledger needs room for another copy |
| Take the generation from the clock, so that it is beyond any other | A grant has every earlier secret, and `RotateKeys` takes 64 kB. That is about 900 generations |
| Go 20 beyond all that is known, and end everything before | Built. It fails only if more than 20 rotations reached no copy and no outpost in reach |

With `--keep-tokens` the move can't end everything, since one number ends both tokens and link keys. It changes the keys, and ends what the newest card has ended.
A `--now` that neither the copy nor any outpost in reach has heard of is then like any revocation that the copy lacks.

## What failed

- **New keys would have kept the old site running.** A former neighbour tells a moved outpost's old site to stop, under their link's key. If that neighbour is also the survivor, it hears the new card before the restore is agreed, and drops the old one.
  The existing test moves an outpost beside another survivor, so it could not show this. A replica now keeps a few ended cards in `known-keys`, and uses them only for those dismissals.
  They are in no message and not in the ledger, where 09e19816 would stop at an unknown field.
- **A neighbour on 09e19816 can't do that.** If no other former neighbour can, the move hands out the new keys without using them, and tells the operator to run `--now` once the outpost serves.
  The stolen disk is then refused if the copy has the rotation, or as soon as that neighbour's first notice arrives. If neither has heard of it, the disk is trusted until that `--now`.
- **Each repeat of a move skipped 20 more generations.** Eight runs that were killed took the outpost to generation 190, so about forty would have left no room for a `--now`. A run now skips only if the last one finished.

## The review

Another model reviewed this. Each fault below was first shown by a test.

| Fault | Now |
|---|---|
| In a network from before format 5, an outpost's own folder gave it a root at a plain rotation, and the network's folder gave none. Replicas then refused all of that folder's renewals and rotations. The deleted test of upgraded folders had covered this | Both give the first root at the next `--now` |
| In such a network, a theft or an export at one outpost gave a root to every outpost that had ever had a `--now`. Their clients' `ca.crt` refused the next certificates | The admin folder notes each outpost's first root |
| After about 900 generations no key could be changed, even after a theft. Daily rotations take two and a half years to get there | `RotateKeys` takes 1 MiB, and an export's endorsements count from the generation in use |
| A move that was cut off after its restore, and then repeated, stayed marked as unfinished. The next move skipped no generations | The repeat clears the mark |
| `keys rotate` crashed on a replica that reports no keys | It names the replica |

`init` now names the file for clients, and `keys export` no longer hands out `ca.crt`.

**What stays.**

- A client that keeps an earlier file has had no news. The network's `ca.crt` must accept every root, since replicas and admin folders reach an outpost whose root they have not heard of.
- `replica replace` can't leap as a move does. Replicas that don't answer may only be out of reach, and would refuse the new one. `--keep-tokens` can't end what it has been told to keep.
- A folder that 09e19816 exported has an authority with a path length of 0, so no new root can chain through it.
- More than 20 unheard rotations defeat a move, which is an open bug. A generation taken from the clock would end it. That needs grants that leave out ended secrets, and roots that need no endorsement in advance.
