# `bench --dir` deleted a folder named `lab` that it had not made

**Found by** a model that tested the operator's tools.

**Cause.** A run keeps its state in `DIR/lab`, which was taken over if it existed and removed with the network. The check for folders that exist didn't know of it.

**Fix.** No network is founded beside a `lab` that has anything in it. We went through every removal in the commands, and found one more: `DIR` itself went if it was empty. It now goes only if the run made it.

**Test.** `cli.TestANetworkTakesOverNoFolder`.

**Cost.** None.
