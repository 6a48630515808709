# A sign-in link hung while its replica was cut off

**Found by** a model that tested the console as a holder.

**How it showed.** The other two replicas took payments, and the page said for 30 s that the outpost could not.

**Cause.** The page learned the other addresses only once it had a token.

**Fix.** `/console/other-replicas` gives them with no token, as the content security policy did already, and signing in goes on to the next replica
like any call.

**Test.** `console.TestALinkWorksWhileItsReplicaIsCutOff`.
