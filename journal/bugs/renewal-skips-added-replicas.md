# `certs renew` passed over added replicas in silence

**Found by** a reviewer, a model, by reading. Another model repeated it on real processes. An outpost grew from one replica to two, and `certs renew` from an admin folder with the older network file exited 0. The added replica got no certificate.

**Cause.** The command takes the replicas from the file, as [a rotation did](rotate-skips-added-replicas.md).

**Fix.** It already asked each replica for its status. It now renews what it can, and then names a member that the file lacks and exits with 1. It doesn't refuse as a rotation does, since a renewal ends no certificate and may be urgent.

**Test.** `cli.TestARenewalNamesAReplicaThatItsFileLacks` covers the new check. The command itself was run by hand before and after the fix.

**Cost.** None. An outpost that is out of reach can't be checked.
