# `--keep-tokens` brought back tokens that were revoked after the backup

The manual admitted it, and a tester (a model) showed it on real processes. The admin folder's tokens were [dealt with first](first-release-token-outlives-restore.md).

**Cause.** Revocations never left their outpost, so a restore had only the operator's word for them.

**Fix.** Each outpost's status has a tally of its revocations: their count and the sum of their ids. The others commit it, and a closing hands it back. If the backup and the ids given to `--revoke`
don't add up to it, the restored outpost ends every token before it serves. Until then it issues none, or a revoked operator's token could make itself a successor.

**What was considered.** Sending the ids would keep the other tokens working, but a status has no room for a list, and peers would store it for ever. A count alone would pass a list that names the wrong token.

**Test.** `sim.TestARestoreKeepsNoTokenUnlessItKnowsOfEveryRevocationThatAPeerHeard` fails without the check. It restarts the peers, and restores twice.

**Cost.** One byte in each status, and about 18 once a token has been revoked. One small command at each peer for each change. It begins once every outpost reads format 4.
A list of over 20 ids must be in the order of the revocations if it has any that no peer heard of, or all tokens are ended.

## What can't be kept

A revocation that no report had carried away is on the dead disks alone, like [a payment that nobody else holds](known-n17-final-entries-lost.md). The restore sees the same backup and the same peers
whether it was made or not. Only ending every token is then safe, and that is the default. The flag is the operator's word that the list is complete.

The script that first showed it revokes and kills at once, so it shows that case. [Its copy](known-n22-tokens-come-back.patch) waits six light times in between. It holds, and shows the bug on 3c9c54b.

A kept token [gives no commands](revoked-operator-plans-during-restore.md) until it is confirmed, but it can read.

## Sign-in links

A tester, a model, noted that `--keep-tokens` ends sign-in links whose tokens are still listed. That is meant. A link may have been used after the backup, and it must work only once. Its token stays, since its holder may have it.
Only the manual was wrong, which didn't name links among the things that the flag doesn't spare.
