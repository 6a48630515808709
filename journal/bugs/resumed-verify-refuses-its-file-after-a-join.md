# `verify --resume` called its file damaged after a join

**Found** by a tester (a model). One run learned of a newcomer by itself, and the next began without knowing of it.

**Cause.** Progress with more streams than the network had the same error as damage, and that came before `verify` asked for the grown network.

**Fix.** That case has its own error. `verify` then asks the outposts, and exits with 3 if none knows of the join. It also asks if `--receipts` can't be read, since that may name a newcomer.

**Test.** `check.TestProgressFromAfterAJoinIsNotCalledDamaged`. Only the script covers the command's part.

**Cost.** A file of receipts that is wrong costs a call to each outpost before its error.
