# A cancellation that failed exited as if the key had paid

**Found by** a model that tested the clients.

**How it showed.** With a revoked token, `payment cancel` exited 1, on which the shop's guide hands the goods over.

**Cause.** 1 is also the program's code for any failure.

**Fix.** Every failure but bad usage exits 3, as the help had promised. That includes output that can't be written.

**Test.** The script `shops.txtar` had pinned the wrong code, and failed without the fix once it expected 3.

**Cost.** None.
