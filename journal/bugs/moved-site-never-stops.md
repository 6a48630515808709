# The old site of a moved outpost went on acknowledging payments after its links returned

**Found by** a tester, a model, on real processes. A dark Mars was moved without its vault. The old site then acknowledged 150 of 150 payments with its links up, and nobody raised an alarm.

**Cause.** An outpost halts when it hears of a closing that it has missed. A move replaces its links and addresses everywhere, so nothing was ever sent to the old site.

**Fix.** Each former neighbour's leader sends the old addresses a small signed [dismissal](../../docs/formats/links.md#dismissals), which has what the old site needs to halt by the existing rule. Answering the old site's own datagrams was rejected, since a link need not lead back to where they come from.

**Test.** `cli.TestTheOldSiteOfAMovedOutpostStopsOnceItCanBeReached`, in which the move drops the link. In the tester's script the old site now acknowledges nothing.

**Cost.** A new datagram of 59 bytes, every two seconds to each old address. An old site of the fifth release can't read it.

**What is left.** A neighbour knows the old addresses only from its network file, or from before its last restart. So the old site is not told once every former neighbour has restarted with a file that lacks them, as after a newcomer's move. It may also be unable to check a dismissal after either end has rotated its keys, which was not tried.
Keeping the addresses in the roster would end the first, and was not built. `replica.TestKnownIssueANeighbourThatRestartsWithANewFileForgetsTheOldSite` shows it.
