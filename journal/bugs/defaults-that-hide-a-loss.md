# Two defaults hid a loss

A model that reviewed the manual found these, and another model fixed them. `init` made an outpost with no vault, and only printed a note. `vault create` made the vault on the replica's own disk if the share was not mounted.

**Fix.** Each is now a choice that the operator writes down. `init` and `outpost add` need a vault, or `none`. `vault create` refuses a new vault or archive on the root file system, or on that of the replica's folder or data, unless `--on` names its mount point.
Emulated networks, outposts on loopback, and folders and stores that exist are as they were.

**Tests.** `cli.TestInitTakesNoOutpostWithNoVaultUnlessItsFileSaysSo` and `backup.TestAVaultOnTheMachinesOwnDiskMustBeAskedFor`.

**Cost.** A script that founds such a network needs one more line or flag.
