# A flood left connections that answered every later call with `unknown`

**Found by** a model that tested the API.

**How it showed.** After a flood, hundreds of kept-alive connections gave `unknown` or `no_majority` to any token, at an idle replica.

**Cause.** To hang up on a rejected call, the replica set a read deadline in the past. If the request had been read already, that broke net/http's own
background read, which ends the connection's context for good. The answer had been written, so `Connection: close` came too late.

**Fix.** A deadline in the past is set only before the answer, while the request is unread. In case another interruption ever does the same, a call whose context has already ended is
turned away at admission, with no effect, and its connection is closed.

The first fix only asked whether the handler had read the whole request. The new check at admission then made `TestAnOversizeBatchIsToldSo` fail
now and then: net/http reads the rest of a short request by itself when an answer is flushed. So one oversize gzip request had been enough to spoil a connection, with no flood.

**Test.** `service.TestHangingUpTooLateLeavesTheConnectionSound`.

**Cost.** None.
