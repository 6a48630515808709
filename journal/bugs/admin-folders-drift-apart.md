# One admin folder overwrote the replicas that another had added

A tester, a model, saw this once, and another model repeated it on real processes. Mars added a replica with its own admin folder. `replica add earth` with the network's folder then wrote its older file into every folder on the machine, and never ended.

**Cause.** The command compared its file only with the outpost that it was changing. A running replica refuses a whole file that lacks a replica.

**Fix.** `replica add`, `remove` and `replace` first read the files that they would overwrite. If one has a replica that the admin folder's lacks, they change nothing, and say which file to copy.

**Test.** `cli.TestAnAdminFolderOverwritesNoNewerNetworkFile` fails without the fix.

**Cost.** None.

**What is left.** No command sees a file that is copied by hand to another machine. The manual now says to give every admin folder the file of a change.
