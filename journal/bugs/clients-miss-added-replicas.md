# The Python and TypeScript clients never learned of added replicas

**Found by** a tester, a model. A gateway ran while its outpost grew from one replica to three. When the first was killed, its payments failed and its feed stalled, although the outpost served.

**Cause.** These clients called `Locate` only at the start and after a failure, when there may be nobody left to ask.

**Fix.** A call first locates again, if the client has not done so for 5 s. A quiet feed makes a call every 30 s. A client that makes no call between an addition and the failure still knows only its old addresses, as a new process would.

**Tests.** "Added replicas are learned before they are needed", in each client's tests. Both fail without the fix.

**Cost.** One call in every 5 s takes one more round trip.
