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
