# Holders' idle feeds shut payments, `Freeze` and `RevokeToken` out

**Found by** a model that tested the API.

**How it showed.** With 10,000 feeds over HTTP/1.1, every new connection was reset.

**Cause.** The limits on memory allowed more feeds than there were connections. With all others busy, the only idle connection to close was the new one.

**Fix.** Reads may keep 75% of the connections busy, writes the same, and both 92%. `Locate` may go to 95%, and an operator's commands further. A call beyond
that gets `overloaded` at once. New connections that have yet to show a token are not the first to be closed. In memory too, urgent calls have room beyond the reserve that light readers can fill.

**Tests.** `service.TestFeedsLeaveConnectionsForWrites` and `TestLightReadersLeaveMemoryForUrgentCalls`.

**Cost.** A replica holds 7,500 feeds over HTTP/1.1, where it held 10,000.
