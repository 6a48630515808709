# Slow headers slow new connections

A model [found this](../front.md#a-second-models-tests) when the server was written. About 700 connections with no token, each of which keeps sending slow headers, hold new connections to 90 a second.

**It is not fixed.** It breaks no promise: shares are those of tokens, open connections notice nothing, and new ones are delayed and not refused. `front.TestKnownIssueSlowHeadersSlowNewConnections` shows it, with 2.2 s for 200 new callers.

**Cause.** There are 768 places for connections that wait for their callers. While nearly all are young, new connections are held back, so that they don't displace an honest handshake on a slow line.

We weighed two changes on paper, and built neither. A shorter hold would let the same flood cut off those handshakes. Dating a connection from its first slow request helps only until the flood learns to reconnect.
What tells the two apart is their address, and a firewall's limit on connections for each address does that.

`flood.TestUnreadAnswersStayWithinMemory/TLS` has such a flood. It failed once, when a new connection was not opened within the client's 2 s. The replica had four threads, and so one place for handshakes, on a host with a load of 80.
That was not traced. Three more runs passed, as did three of the program from before [K28](K28.md) and [K22](K22.md).
