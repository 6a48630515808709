# Nothing got through while each dead address was tried

**Found by** a tester (a model), as a lead in production mode. The link simulation confirmed it.

**Cause.** [A sender tries the far end's addresses in turn](backlog-aimed-at-unreachable-leader.md), and sent its entries only to the one on trial. Each dead one cost a round trip and 50 beacons,
which is as many as heavy loss asks for, since a dead address is measured as loss.

**Fix.** Once a report shows 16 beacons missing on a lit link, everything but beacons goes to every address, and the copies share the rate. Beacons still try the addresses in turn.
When one is heard, the sender goes back to one copy.

| Light time | Until entries arrive again, with 1, 2 and 3 of 4 addresses dead: before | After |
|---|---|---|
| 1 s | 29, 97, 165 s | 30 s |
| 70 s | 12, 20, 29 minutes | 10 minutes |
| 22 minutes | 93, 146, 196 minutes | 105 minutes |

Four light times is the least for a dead receiver: one for the news of darkness, one for the knocks, one for the report that they were heard, and one for the entries.
Knocking all the time would save two, at a cost to every healthy link. That was not built.

**Test.** `TestEntriesDoNotWaitWhileEachDeadAddressIsTried`.

**Cost.** If the second address works, a round trip is spent at a quarter of the rate, with parity for the loss that the dead address seemed to be. That is the 105 minutes in place of 93.
A link that is slower than stated can lose all its beacons too, and [must not be taken for a dead address](full-queue-drops-beacons.md).
