# After a copy of a network had run, the original would not start, and didn't say why

**Found by** a tester, which was a model. It copied a stopped network's folder, ran the copy for a moment, and started the original. All three replicas called their disks damaged and advised a restore.

**Cause.** [A witness goes by the replica and not by its path](stale-witness-after-move.md), so the copy moved it on. To stop is right: the copy may have acknowledged payments, and nothing else tells this from a move.
But the replica took it for damage, and the way out was written nowhere.

**Fix.** Its status says what has happened, that nothing is deleted, and which file to delete if the copy's work may be lost. The runbook has the steps.

We did not let `replica vouch` do it. A vouched disk waits for nobody, and operators vouch after any power cut, so it would overrule the one piece of evidence that a disk is old.
With its witness deleted a replica counts as rebooted, and still has to hear from every peer.

**Test.** `TestOriginalsThatACopyHasOutrunAreKept`.

**Cost.** None. The original still needs an operator, which the last release did not ask for. So it stays a known issue, and the tester's script is expected to fail.
