# A move to a new vault forgot the old one, and the next move lost what it held

**Found by** a tester, a model, on real processes. `outpost move --vault NEW` refused with "Nothing was changed". The plain move that followed restored Ceres from nothing, and ten payments in its healthy vault were lost.

**Cause.** The move published the site and rewrote the admin folder's network file before the restore had read any copy. Under `up` it also discarded a missing vault unasked.

**Fix.** The move rehearses the restore before it waits or publishes, in a stand-in folder if the replica's is gone. The network file names the old vault until the restore is over, so even a move that is cut off reads it again. A vault that is already at the new place is read too. Only `--discard vault` gives a vault up.

**Test.** `cli.TestAMoveToANewVaultKeepsWhatTheOldOneHas`. Two tests that relied on the silent discard now give the flag, and `outposts.txtar` checks the refusal without it.

**Cost.** A move reads its copies twice. Under `up`, a destroyed vault needs `--discard vault`, as the manual always said.
