# After `certs renew`, `status` showed running replicas as down

**Found by** a model that tested the operator's tools.

**Cause.** A renewal writes each certificate to a folder beside the admin folder. A folder of that name, with a loopback address, was taken for the replica's own, and nobody held its lock.

**Fix.** A folder is a replica's only if it has its secrets. That also holds for the other commands that look for a replica on this machine.

**Test.** `cli.TestAFolderWithOnlyACertificateIsNoReplicas`.

**Cost.** None.
