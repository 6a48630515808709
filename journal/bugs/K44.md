# One caller can slow others

This gathers four remarks of models in earlier journals. Another model compared each with the manual's promises, by reading. None of the four breaks a promise today. No fix was tried for the two missed targets, and they were not timed again.

| Remark | Finding |
|---|---|
| Served callers are slowed when others are refused | A [missed target](../../docs/performance.md#other-missed-targets) of speed. They are still served |
| 63 calls failed beside a gateway's balances, on a busy disk | [Explained and fixed](../front.md#conformance-and-two-failures-explained) before the fifth release. The gateway was not the cause |
| 10,000 holders who reconnect over TLS give a p99 of 113 ms, against 100 | A [missed target](../../docs/performance.md#waiting-holders) of speed |
| Only the Go client backs off from a starved outpost | The Python and TypeScript clients obey `Retry-After`, and double their pause up to 200 ms. Their tokens' shares bound the rest |

Callers with no token can stop others, which does break a promise. [One way](tokenless-flood-stops-handshakes.md) is fixed. [Three are open](tokenless-flood-reconnects.md): each has a marked test, and two attempts failed.
