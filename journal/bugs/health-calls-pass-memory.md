# Calls to gRPC's health service were outside the budget of memory

**Found by** a tester, a model. 64,000 health checks on 8 HTTP/2 connections, whose requests were late, took a replica with 10 accounts to 859 MiB. They need no token.

**Cause.** The health service and `/metrics` were mounted with no charge. We had left them out on purpose, so that a probe would never be turned away, on the wrong guess that they end at once.

**Fix.** They are charged like the console's files, and share their reserve. `/healthz` and `/readyz` read no request, and stay free.

**Test.** `service.TestCallsThatNeedNoTokenAreCharged` failed before. The script holds.

[One connection could then fill that pool](late-health-calls-shut-out-metrics.md).

**Cost.** During such a flood on many connections, gRPC's health check and `/metrics` can answer 503.
