# `--keep-tokens` ended more tokens than the manual said

**Found by** a model that tested the operator's tools, as a lead. Reading the code gave four cases, and the simulator showed the first.

**How it showed.** Two outposts were restored from last disks with `--keep-tokens` and `--revoke`. One had to wait for a second closing, and then ended every token.

**Cause.** The first closing opens a life that nobody has in that outpost's place. The outpost took it for an earlier restore, which might have ended any token.

**Fix.** Such a life has a bit that no real one has, and is passed over.

**The other three are meant,** and the manual now has them. Tokens are kept only where the restore can show that none was ended since the backup. It can't after a restore during an upgrade, whose cut has no tally, or after one from a newer backup,
whose tally it can't take apart. Nor does it try every order of over 20 ids. Ending a token costs a new one, and keeping a wrong one lets somebody in.

**Test.** `sim.TestARestoreThatTakesTwoClosingsKeepsItsTokens` failed before.

**Cost.** None.
