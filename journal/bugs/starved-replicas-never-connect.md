# Replicas that were short of CPU never connected to each other

**Found by** CI on a very busy machine, and traced by a model. Under the race detector, an outpost in `payrun.TestNoRowIsSentUnchecked` answered `no_majority` for the test's two minutes. That test keeps no log, so the cause comes from a starved run of the same package with logs.

**Cause.** A dial and its TLS handshake had 2 s together, and the next try came 40 ms later. Once handshakes took longer than that, the replicas spent their CPU on ones that they then threw away, and so stayed that slow. The fifth release has the same bound.

**Wrong guess.** The new bound on a scan's wait. It gives other errors, and the run failed in its look-ups, before any search.

**Fix.** A handshake that runs out gives the next twice as long, up to 16 s. The accepting end allows 16 s, but only 2 s once a connection has had to wait for a place, so silent connections hold up a peer about as long as before.

**Test.** `tcp.TestAPeerWhoseHandshakesAreAllSlowIsReached` fails without the fix. `TestSilentConnectionsKeepNoPeerOut` passes before and after. In 110 s, of 162 raced replicas on two threads of a busy machine, 1 heard all its peers before the fix and 65 after it. No test finished in that time either way: with that little CPU, dials and keep-alives run out too.

**Cost.** If a peer hangs for several handshakes and then vanishes without closing its socket, its successor at that address may be dialled up to 16 s later, where it was 2 s.
