# `certs renew` as root left the replicas unable to start

**Found by** a model that tested the operator's tools.

**Cause.** A file is replaced by a new one of mode 0600, which belonged to whoever ran the command. `replica replace` did the same to the network file.

**Fix.** A file that root replaces keeps its owner. Giving every new file its folder's owner would have handed a new token to whoever owns the folder that it is written to.

**Test.** `folder.TestAFileThatRootReplacesKeepsItsOwner`, which can fail only as root.

**Cost.** None.
