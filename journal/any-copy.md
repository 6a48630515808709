# Choose the history first, and take its bytes from any copy

A model wrote this. Three bugs had one cause: restoring, mending, comparing and carrying each took a copy as whole or as useless.

## The reader

`copies.Choose` still picks one log. `vault.Reader` then lays it out, and `vault.Spares` are all the other copies: disks, backups, vaults and the archive. None is trusted.

| What is damaged | How a spare's bytes are checked |
|---|---|
| An extent of a vault or a backup | By that extent's hash, which works for a file that has grown since the spare was made. Otherwise by the snapshot's sums, which the archive needs |
| A list of settled files | The snapshot's description has the same files, with their sums |
| A file on a last disk | By the snapshot's sums |
| A log object | Nothing else has its sum. The spare must have the first command after the gap too, since the sides of a fork never meet again |

If no copy has an extent, an older snapshot is tried first, since the log can make a newer file again. Only then does a cold file go without the extent.
That is what a restore from the vault alone always did, unknowingly, so naming another copy is never worse. A hot file can't go without, and the refusal says where the restore would then end.

An error that may pass is never taken for "no copy has it".

## What no copy has

| Where to record a loss | Verdict |
|---|---|
| A command in the log that lists the extents | Rejected. A replica would have to count a file with holes as whole, and peers that deny bytes of a whole file make others rejoin. Somebody would also have to list the extents before any upload had tried them |
| A flag in the vault's marker | Rejected. It would stand for ever, and would accept every later outage as a loss |
| An object that one upload acts on, and holes in the manifest | Chosen |

A wrong verdict, as when a peer was down, costs little. Nothing is deleted for a loss, the replicas keep asking for the bytes, and each upload tries some holes again.
