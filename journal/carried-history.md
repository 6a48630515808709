# A newcomer's history on a carried disk

A model wrote this, and the code that it describes.

## The problem

Ten years at the harder size are 160 billion payments, which take 46 days on a link of 2 Mbit/s. A newcomer's machines travel to their site anyway, and a disk can go with them.
That disk is nobody's replica, and has been in many hands. It may be of another network, of a forked outpost, or changed on the way.

## The options

These were weighed on paper, and the last of each group was built.

| Question | Option | Verdict |
|---|---|---|
| How do the entries get in? | Install the other outpost's snapshot | Quickest, but its balances would be taken on trust, and its accounts and keys are another home's |
| | Replay the copy offline into a data folder | A second way to found a ledger, and it ends before any link can confirm it |
| | **Offer them as pieces, as a link does** | No new command and no new stored state. Every entry goes through the log once, at the speed of a catch-up |
| When is the copy checked? | When the first piece from a link fits onto it | By then false entries are final at the newcomer. Its status would raise a fork at every outpost, so a bad disk would stop the network |
| | Against a hash that the operator brings | It works only if the operator does, and the hash travels with the disk |
| | **Before any entry is used, against chains that the others give on request** | One round trip, and two short lists in a status. A status otherwise has only 6 bytes of a chain, at counts that the copy never reaches |
| Who reads the disk? | Each replica, straight from the vault's objects | Hashing and feeding would each read it, and it could change in between |
| | **A command copies the streams into the data folder, and hashes them there** | It needs room for the history twice, and one run for each replica. The disk can leave at once |

Each stored block claims its chain, so a changed block could keep the true one. The command therefore hashes every entry, on all cores, and doesn't go by the claims.

Only whole blocks that were final at the copy's outpost are taken, and a chain is given only for entries that are final at the giver. So no restore can cut them, unless every outpost is lost.
For that case a confirmation lasts only as long as the list of closings stays the same.

The feeder knows nothing of joins. So an outpost that is restored from its peers can use a carried disk too, which a test shows.

## The review

Another model read this, and tried it on real processes. Each fix has a test.

| What broke | The fix |
|---|---|
| Only a copy of the first outpost could be carried, and every test had used that one | The copy's store is opened as its own outpost's |
| A copy with the true entries could still make the newcomer see a fork: by another stored model, another version of its blocks, or a false chain in its last sealed block. Only a deliberate change does that | The command trains each model again and compares it, and checks each block's own chain and version. What the others confirm now covers the version, which the chain leaves out |
| For up to a second after a copy was replaced, the feeder read the new files on the old copy's confirmation. In the test only the files' sizes stopped it | It checks after each read that the copy is still in place |
| Run as root, the command left a folder that the replica's user couldn't read, and no alarm said so | New files get their folder's owner, and an unreadable copy raises the alarm |
| The command wrote beneath a disk that was not mounted. The folder then no longer looked empty, so a replica would start there | It refuses, as a start does |

The models are trained one at a time. We did not time that on a large history.

These then held, with 1.4 to 3.7 million entries:

- A backup and a vault that the sixth release wrote, after the upgrade.
- The vault of a restored outpost, with a retired outpost's stream, into three replicas: from S3, from a copied folder and from the live one. It had a payment's details, and the copy had none.
- The same vault, into an outpost that was restored from its peers.
- A vault with hundreds of finished segments, and volumes.

The stored snapshots of formats 1 to 5 were only opened and hashed, since they have no vault with a history. A source whose replicas still lack cold files was not tried.
