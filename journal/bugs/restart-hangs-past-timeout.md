# `replica restart --timeout` didn't bound its command

**Found by** a model that tested the operator's tools.

**Cause.** The time began only when `--with` had returned, and running out gave exit 1.

**Fix.** One limit covers the command and the wait, and gives exit 3.

**Test.** `cli.TestScripts/timeout`.

**Cost.** None.
