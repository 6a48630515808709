# Slow headers slowed new connections

A model [found this](../front.md#a-second-models-tests) when the server was written. About 700 connections with no token, each of which kept sending slow headers, held new connections to 90 a second.
A few more could cut off a handshake on a slow line.

**Cause.** There are 768 places for connections that wait for their callers. While nearly all were young, new connections were held back, so as not to displace an honest handshake.
But an open connection is young again with each request, so it kept its place for ever.

**Fix.** Connections that have yet to begin a call are sure of about half of the places, and are held back only for one another. If all laggards are young, the kind with more than its part loses one.

**Tests.** These four tests of `front` fail without the fix. They run in fake time, and nothing was measured on a real process.

| Test | Before |
|---|---|
| `TestSlowHeadersDoNotSlowNewConnections` | 200 new callers waited 2.2 s |
| `TestSlowHeadersDoNotSlowHandshakes` | The same with TLS |
| `TestSlowHeadersCutNoHandshakeOnASlowLine` | A handshake of 0.9 s was cut |
| `TestACrowdsSlowHandshakesDoNotCutEachOther` | 16 were cut |

**Wrong guesses.** We had held that only a caller's address could tell the flood from honest callers. The first version set places aside for handshakes alone, and an old test showed that a first request with no TLS then lost its second.
We also blamed this bug for a failure of a flood's test, which had [another cause](tokenless-flood-stops-handshakes.md).

**Cost.** While all places are taken, a crowd of new connections can displace open ones that have lagged for under a second.

**What is left.** [A flood that reconnects](tokenless-flood-reconnects.md) for each slow request looks like an honest crowd on slow lines, and shares the new connections' places with it.
With the least memory there are 128 places, which let in about 100 slow connections a second.
