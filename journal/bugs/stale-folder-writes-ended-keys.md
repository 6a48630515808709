# A new replica got keys that had ended

**Found by** a model, which read who follows a rotation, and then ran it on real processes. Mars's keys were rotated with `--now` from its own admin folder.
`replica replace` from the network's folder then reported success. The new replica's peers refused its certificate, so it stayed `rejoining`, and its `ca.crt` trusted the ended certificates.

**Cause.** [Only `certs renew`](stale-folder-renews-ended-certificate.md) asked the replicas which keys they use. `replica add` and `keys export` had the same gap.
Also, a folder that was cut off between noting a rotation and amending `ca.crt` never amended it, since the note was no longer behind.

**Fix.** Those commands ask first too, under the folder's lock. Following a rotation that is already noted amends `ca.crt` again.

**Tests.** `cli.TestNoNewFolderHasKeysThatAnotherAdminFolderEnded` and `folder.TestAFolderThatWasCutOffAsItFollowedARotationEndsTheOldCertificates` fail without the fix.

**Cost.** Each of those commands, and `replica remove`, takes up to 3 s longer if a replica is out of reach. `keys export` needs an admin folder that it can lock.

**With no replica to ask.** `outpost move` went on writing the newest keys that its folder knew of. It now [ends with new keys](../roots-and-moved-keys.md), and a status gives the cards that a replica has heard.
So `replica replace` and `keys export` go by the other outposts in reach when none of the outpost's own replicas answers. If none of those has heard either, they still write the newest keys that the folder knows of, as in [K32](K32.md).
`cli.TestAMoveBringsBackNoKeyThatAnotherAdminFolderEnded` fails without the fix.
