# `init` founded a network inside the admin folder, and hid the real one

**Found by** a model that tested the operator's tools.

**How it showed.** With `MERIDIAN_DIR` set and no `--dir`, a staging network went inside production's admin folder. A later freeze went to staging.

**Cause.** Nothing looked at the root of a new network, and `LoadAdmin` tried `DIR/admin` before `DIR`.

**Fix.** A folder that has secrets of its own is only ever that folder. No network is made in it, and none is looked for in it, so folders that were nested before are safe too.

**Test.** `cli.TestANetworkTakesOverNoFolder`.

**Cost.** None.
