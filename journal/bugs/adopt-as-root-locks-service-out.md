# `replica adopt` as root left marks that the service could not read

**Found by** a model that tested the operator's tools, with a umask of 077.

**Cause.** [The earlier fix](root-command-locks-service-out.md) kept the owner of a file that root replaces. The marks, the lock file and an empty `data/` are new files.

**Fix.** Each gets the owner of the folder that it is made in. None is a secret.

**Test.** `folder.TestWhatRootAddsToAReplicasFolderBelongsToItsOwner`, which can fail only as root.

**Cost.** None.
