# A follower with a full disk could confirm no token

**Found by** a tester, a model, on real processes, in two ways.

- `replica add` failed with `no_majority` while payments went on. It had written the admin folder's file by then, so `keys rotate` and the full follower's removal were refused too.
- After `keys rotate`, that follower answered `no_majority` to every token that had been issued since it filled (`full-follower-refuses-newer-token`).

**Cause.** Both paths confirmed the token with a read of the replica's own ledger. A replica whose log is paused fails every such read. The add had a second fault: it began a change that could not end, since every replica that stays must store it.

**Fix.** A paused replica has the leader judge the token, with one small read under that token. The same goes for profiles and the console's faults. A replica's status now says whether its log is paused.
`replica add`, and the removal of a sound replica, check that before they write anything, and name the disk. Removing the full replica, or one that has not joined, is allowed.

**Not built.** An add could be made to pass over the full follower. That would weaken [the argument for changes of size](../changing-size.md), and gain nothing: removing it first needs the same sound replicas.

**Tests.** `cli.TestAFullFollowerLeavesNoChangeOfSizeHalfDone` and `TestAFullFollowerTakesANewerTokenAfterARotation` both fail without the call to the leader. Both scripts hold. The first test replaces a marked one that expected the add to succeed.

A later tester, a model, found that the follower still showed its status to a token that had been revoked since it filled. It now asks the leader about those calls too, if it has one. `TestAFullFollowerShowsNoStatusToATokenThatWasRevokedSince` fails without that.
Another model then read that a call with the header of a forwarded one skipped the question, and a real follower showed its status to such a call. It now answers `no_majority`, and the same test fails without that.

**Cost.** One field in the status. At a paused replica, each such call makes one more round trip to the leader.
