# A sender depended on one address

**Found by** testers (models), in several forms.

| Bug | How it showed |
|---|---|
| This one | On a long link with no receiver, repairs went for ever to a far leader behind a wrong firewall rule |
| [aimed-at-dead-leader](aimed-at-dead-leader.md) | With far leaders killed every round trip, half of all datagrams went to a dead one |
| [known-n11-new-address-stalls](known-n11-new-address-stalls.md) | Finality lagged while a replica at a new address led |
| [moved-receiver-stalls-finality](moved-receiver-stalls-finality.md) | A new receiver cleared the alarm, and senders went back to the old address for good |
| [receiver-change-needs-restart](receiver-change-needs-restart.md) | Running senders never noticed that a receiver was added or taken out |
| [dead-receivers-one-way-ring](dead-receivers-one-way-ring.md) | The news of a dead receiver had to pass through the next dead receiver |

**Cause.** A sender wrote to the address that its file at the start and the far end's status suggested. Nothing checked that it worked.

**Fix.** Beacons go only to the address in use, and a report's `seen` is 0 while they are missing on a lit link. A sender in doubt knocks at
every address, which lights the link if any works. So reports tell a dead address from a dark link, and the sender then takes the next: the
receiver, the leader, each other replica. It stays with one that works. Besides that:

- Any stripe goes to every address while the link has room, unless a receiver works. That was so only for live stripes on long links.
- Every known report of a dead receiver or of missing beacons goes straight to every address, and not just the sender's own.
- The links read the receiver's address from the network file as it is now.

No record or datagram is new. A far end on the third release reports `seen` as 0 after any darkness with no beacon since, so it is mostly judged alike.

**What failed.** At first beacons went to every replica while the sender was out of touch. That hid the dead leader, and the link went dark and
lit in turn with no progress. Allowing for 90% loss made each try take 16 minutes, because a dead address is itself measured as loss, so the
allowance stops at 75%. The extra copies changed which of three simultaneous calls arrived last in the roll call's test, and showed that its 6 s were met
only by that luck. A sender now writes to every replica one missed call sooner than a report names the slot.

**Tests.** In `link`: `TestABacklogFindsTheAddressThatWorks`, `TestLiveEntriesOutlastFarLeadersThatDieAsOftenAsNewsOfThemComes`,
`TestSendersFollowAReceiverIntoTheFileAndOutOfIt` and `TestAOneWayRingGoesRoundAllItsDeadReceivers` all failed before.
`TestAReceiverIsKeptThroughLossAndOutages` guards against moving on for no reason, and `TestALinkThatCarriesDatagramsMakesProgress` draws links and dead addresses from seeds.

**Cost.** A dark long link sends about 50 bytes a second of knocks. With no receiver, an idle short link carries each stripe once for each replica.
With a backlog on a long link, each dead address costs a round trip and up to 15 minutes. See [costs.md](costs.md).
