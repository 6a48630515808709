# `certs renew` wrote a certificate that had ended

A tester, a model, saw this once, and another model repeated it on real processes. Mars's keys were rotated with `--now` from one admin folder.
`certs renew` from another then wrote certificates and secrets of the ended generation, and reported success.

**Cause.** A folder knew only of its own rotations, and of those that it could see in a replica's folder beside it.

**Fix.** `certs renew` first asks the replicas which keys they use, as `keys rotate` does. The folder notes any newer generation, and its `ca.crt` lists the ended ones. The command now also takes the admin folder's lock.

**Test.** `cli.TestRenewingFromAnAdminFolderThatMissedARotation` fails without the fix.

**Cost.** The command takes 3 s longer if a replica is out of reach.

**What is left.** A folder that reaches no replica of an outpost can't learn of its rotation. The command names such outposts, and says to use the folder that rotated them.
