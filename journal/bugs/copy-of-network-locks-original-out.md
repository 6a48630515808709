# After a copy of a network had run, the original would not start

**Found by** a tester, which was a model. It copied a stopped network's folder, ran the copy for a moment, and started the original. All three replicas waited for an operator.

**Cause.** [A witness goes by the replica and not by its path](stale-witness-after-move.md), so the copy moved it on. Starting the copy was a step that can't be undone, and nothing said so.

**Both can't run.** The script asked that the copy run and the original then serve. But a move of all three replicas, followed by a return to the folders that they left, looks just the same, and loses what the copy acknowledged.

| Idea | Why not |
|---|---|
| A witness for each path again, and placements for the rest | Copies store their placements only with each other. A whole outpost that moved and came back would lose payments, as would an outpost of one |
| Let the original serve if the copy took no payment | The copy also promises watermarks and acknowledges other outposts' entries, within a second of its start |
| Let it serve if the copy is gone | It may be on a disk that is not mounted. If it is really gone, that takes a restore, which asks the other outposts |
| Let `replica vouch` overrule the witness | Operators vouch after any power cut, so it would overrule the one piece of evidence that a disk is old |

**Fix.** The choice is put to the operator while nothing is at stake. A replica's folder notes its own path at each start, so a copy knows its original. While that holds the same replica's data, the copy exits, and says how to move or rehearse.
The note is on disk and not in the witness, so that it outlasts a reboot. The original serves with no operator.
A tester, a model, saw that the check could hang on the dead disk that a replica is moved from. An original that gives no answer in 5 s now counts as gone (`TestACopyStartsIfItsOriginalsDiskHangs`).

**What stays.** An original that was renamed for its copy to run, and is then put back, is an old copy, and its status says what to do. So is one that was copied before it had ever run this release.

**Tests.** `folder.TestACopyRunsOnlyOnceItsOriginalIsGone` fails with the check taken out, and `replica.TestACopyOfAFolderDoesNotStartBesideItsOriginal` if a start skips it. There is `TestOriginalsThatACopyHasOutrunAreKept` for what stays. The fix refuses the script's set-up, so [a copy](copy-of-network-locks-original-out.patch) lets the copy either run or
refuse with its reason, and requires the same of the original. It fails before the fix and holds after it.

**Cost.** A network can't be rehearsed on the machine that has its original, as it could in the last release. Moving only `data/`, by a link or a mount, is as before.
