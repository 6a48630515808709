# What stops a replica, and what is a fork

A model wrote this, in a review of the commits that began format 7 and added the invariants of money and order.

A panic in the ledger follows from the log, so it stops every replica, again at each start, and also a restore from that log. It is right only for what this outpost's own code decides.

| Invariant | Can a legal log break it? |
|---|---|
| An entry spends only what is available | None was found, by reading each caller of `Append`. A capture is authorized as a payment of 0, so it is refused while the account is short. A tail gets a cover first, and a closed account forwards only a positive balance |
| Only pending money becomes final, and no balance is negative | None was found. The finalizer raises a fork before an overdraft reaches the accounts |
| A stamp is above the watermark, the promise and the tip | None was found. The watermark never falls, a newcomer passes its start as it is admitted, and a leaver's history ends at its last entry |
| Waiting watermarks rise | No. `With` drops each watermark that another implies, whatever peers send |
| The final history never goes back | It rested on other outposts' entries, and was judged in logs of every format |

The last one trips if an outpost learns a closing whose floor lies below its own tip, and the new incarnation then stamps between the two. Only an outpost that the closing did without can be there.
`ledger.TestAnEntryThatSortsAmongTheFinalOnesIsAFork` makes that closing by hand, and panicked. No simulated run has reached it.
From format 7 the finalizer raises a fork before it merges such an entry, as it does for an overdraft. Older logs merge it as they did.

## Waiting for an outpost that has left

With format 6 as the oldest, an outpost that had retired in format 5 counted as outdated for good. Its last report raised `upgrade_needed` everywhere.
A restore from a backup from before its leave never ended, since the restored outpost took in no entries, and so never learnt of the leave.
The first guess was to go by the leaver's site, which the restored outpost had not adopted. Peers' statuses say who has left, so those count now. `sim.TestNobodyWaitsForAnOutpostThatRetiredInFormat5` has both cases.
