# Parcels on links

A model wrote this entry and the code. [details](details.md) has the ledger's side.

## The problem

A bank's references take 25 to 30 bytes, where a payment takes 4.2. Only the payee's outpost needs them, and 6.5% of Mars's backlog pays Mars.
So R26 sends them by themselves, in parcels. They must reach one outpost through loss, blackouts, failovers and restores, and must not slow the entries.
The risk was the repair lane, which was keyed by stream throughout.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are old parcels sent? | As groups on the entries' grid. A cell gains a destination, and the lane has a second `backlog` with its own `policy.Policy`. Cutting, coding, keeping, reports, flights and the cursor are shared | One list for both. Every rule that reads the backlog's size would have needed an exception, and a place in an order can't give a share: the place moves back as entries are acknowledged. A lane of its own would have repeated all of the repair lane |
| Where does a relay keep them? | In files of each replica, unsynced and outside the ledger. The home never deletes, so a relay that loses a file just stops reporting it | In the relay's ledger, which would have put strangers' details in its log, snapshots and vault |
| Do live parcels get copies, as live entries do? | No. One that a stripe loses joins the backlog of parcels | Copies are cut into cells of at most 8 blocks. The first detail after 480 million plain payments would have made 14,600 groups |
| How large is a cell? | Any size, halved until it fits a group | The entries' 256 blocks, which makes hundreds of empty groups where details are rare |
| Which path? | A lit link to the destination, or else the quickest path. A dark link costs more the longer it has been dark | The routes' own costs. With those, a dead direct link beats a relay whose two links are never lit together, and nothing ever arrives |
| When does a relay drop a parcel? | By two reports of the destination, 5 minutes apart | At the first. Its own report then outruns the destination's, and its senders send again what it has just dropped |
| What does a report show beyond 128 ranges? | The lowest and the last | Filling the gaps, as for entries. Relays drop on a report's word, and leavers end on it |

None of the rejected designs was built. A report names the closing under which its ranges count, and a reader clips them to any later cut.
No record about parcels is sent until a payment has details, which needs format 7 everywhere. So a neighbour on 09e19816 sees nothing new,
and `TestPaymentsWithoutDetailsAddNothingToALink` finds the same bytes with and without a ledger that could have details.

## Shares

| The entries would send | Parcels get | Why |
|---|---|---|
| Shards that they need | 2% | It is the whole cost to the catch-up |
| A lap that repeats them in silence | 9% | It costs 2 minutes at a return. With 2%, details for a mute Mars barely kept up with the live load |
| Extras, against an outage | 7 of 8 | Extras go on until the last report, which is 44 minutes after the last needed shard |
| Nothing | All | |

## Measurements

These are from the link simulation, which runs in virtual time. Each is one run at full rate, with 30 bytes of details on every payment between outposts.
The last two rows are of the sender before the share of 9% and sheaves were added.

    go test -tags long -timeout 0 -v ./internal/link -run TestFullParcels

| Payments | Catch-up without details, minutes | With them | Ratio (target 1.06) | All details at Mars (target 3.7 hours) |
|---|---|---|---|---|
| 484 million, at e76acc80 | 151.4 | 155.6 | 1.03 | 3.69 hours |
| 484 million | 151.3 | 154.2 | 1.02 | 3.67 hours |
| 100 million | 56.0 | 56.4 | 1.01 | 1.57 hours |

The ledger's parcels take about 25 bytes a payment, so real ones should come sooner. A relay's index takes 40 bytes a parcel, and at most 1/64 of the 4 GiB that it may carry.

## Wrong guesses

- The keeper first judged a relayed group by the reports that the relay drops by, which are 5 minutes old. After a destination's restore it then threw away what was sent again. It now uses the newest.
- Groups that had been begun were always seen through. A relay with a full disk dropped each as it came, and was sent 9 MB in ten minutes for nothing. They now stop while it reports itself full.
- In silence the oldest parcels went first, as entries do. A far end that only can't send has those already, so the newest go first.

## What is left

- New parcels use one lit path. While none is lit they go to every outpost with a link to the destination, since a mute Mars on Ceres's link got none of Earth's.
  So Ceres and earth-2 now carry them through a conjunction too. In that case's small test Earth's now come in 3.4 hours, where they never came. But Ceres's own take 2.5, where they took 0.5, and Luna's over 5 ([the review](sheaves.md#a-second-review)).
- If Mars is mute, details lag by about the time that 9% of the link needs for all that it has not reported.
