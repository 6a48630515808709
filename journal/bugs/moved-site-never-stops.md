# The old site of a moved outpost went on acknowledging payments after its links returned

**Found by** a tester, a model, on real processes. A dark Mars was moved without its vault. The old site then acknowledged 150 of 150 payments with its links up, and nobody raised an alarm.

**Cause.** An outpost halts when it hears of a closing that it has missed. A move replaces its links and addresses everywhere, so nothing was ever sent to the old site.

**Fix.** Each former neighbour's leader sends the old addresses a small signed [dismissal](../../docs/formats/links.md#dismissals), which has what the old site needs to halt by the existing rule. Answering the old site's own datagrams was rejected, since a link need not lead back to where they come from.

**Test.** `cli.TestTheOldSiteOfAMovedOutpostStopsOnceItCanBeReached`, in which the move drops the link. In the tester's script the old site now acknowledges nothing.

**Cost.** A new datagram of 59 bytes, every two seconds to each old address. An old site of the fifth release can't read it.

## Neighbours that forgot the old site

A neighbour knew the old addresses only from its network file, or from before its last restart. It signed with its newest keys, which the old site can't check after a rotation, and it stopped once the moved outpost had retired.

From format 6 the leader commits each dismissal as signed, with its address, to the roster. What a dismissal says stays true, so it is sent unchanged from then on.
The test now gives the neighbour a file without the old site, restarts it and ends its keys before the old site returns. That failed before.

**Cost.** Nothing says that an old site is gone for good, so its addresses get these datagrams for ever.
