# The steps for upgrading from the fourth release left each receiver behind

**Found by** a tester, which was a model. After those steps, the receiver could not read a network file with `vault`. It ignored a replaced machine, `status` blamed that machine, and the receiver exited at its next start.

**Cause.** The changelog's steps restarted only replicas.

**Fix.** They now upgrade the receiver too, as the steps from the fifth release do. No code changed.

**Test.** None in the repository. The tester's script follows the changelog's steps, and failed before the change and passed after it.

**Not done.** `status` still doesn't show a receiver's release, so it can't name one that an operator has left behind.
