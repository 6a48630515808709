# A new replica got keys that had ended

**Found by** a model, which read who follows a rotation, and then ran it on real processes. Mars's keys were rotated with `--now` from its own admin folder.
`replica replace` from the network's folder then reported success. The new replica's peers refused its certificate, so it stayed `rejoining`, and its `ca.crt` trusted the ended certificates.

**Cause.** [Only `certs renew`](stale-folder-renews-ended-certificate.md) asked the replicas which keys they use. `replica add` and `keys export` had the same gap.
Also, a folder that was cut off between noting a rotation and amending `ca.crt` never amended it, since the note was no longer behind.

**Fix.** Those commands ask first too, under the folder's lock. Following a rotation that is already noted amends `ca.crt` again.

**Tests.** `cli.TestNoNewFolderHasKeysThatAnotherAdminFolderEnded` and `folder.TestAFolderThatWasCutOffAsItFollowedARotationEndsTheOldCertificates` fail without the fix.

**Cost.** Each of those commands, and `replica remove`, takes up to 3 s longer if a replica is out of reach. `keys export` needs an admin folder that it can lock.

**What is left.** With no replica to ask, as in `outpost move` or after the loss of every machine, a folder still writes the newest keys that it knows of.
`folder.TestKnownIssueAMovedOutpostGetsKeysThatAnotherAdminFolderEnded` shows that. It differs from [K32](K32.md), which is about a neighbour's keys.
A survivor that had a link to the moved outpost holds its newest card, but a status gives only the survivor's own generations. A new field could fix that case, and has not been tried.
