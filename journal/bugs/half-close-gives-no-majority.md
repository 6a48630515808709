# A caller that closed its sending half was told `no_majority`

**Found by** a tester, a model, who sent a wait over HTTP/1.1 as `nc -N` does. A healthy outpost answered 503 every time.

**Cause.** The end of a connection's input cancelled its call, and a read that is cancelled at its barrier reports that the replica can't read.

**Fix.** Nothing tells a half-close from a caller that has left, and those must not keep their places in the lobby. So a wait now ends at once, with the state that it has reached, and a read has a second to finish. A write or a stream is still cancelled, since a replica under overload must drop the payments of callers that have given up. A cancelled call is `unknown` while the replica has a majority, as one that passes its deadline is.

**Tests.** `service.TestAWaitWhoseCallerHalfClosesGetsTheStateSoFar` and `TestAStreamWhoseCallerHalfClosesIsNotToldOfALostMajority` fail without the fix.

**Cost.** An HTTP/1 caller that leaves can waste a second of a search, or one more run of its wait.
