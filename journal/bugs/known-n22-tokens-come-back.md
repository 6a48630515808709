Still open.

# `--keep-tokens` brings back tokens that were revoked after the backup

The manual admits it, and a tester (a model) showed it on real processes.

**What is fixed.** A restore now [always ends the admin folder's tokens](first-release-token-outlives-restore.md).

**What is not.** An issued token that was revoked after the backup comes back, unless `--revoke` names it. A revocation made in a blackout is lost with the disks, and nothing can bring that back.
One that reached a peer could be kept, but that was not built, for lack of time. The smallest design is a count of revocations in each outpost's status, which peers commit and give back in their answers to a closing.
A restored outpost whose own count is lower would then end every token in spite of the flag.
