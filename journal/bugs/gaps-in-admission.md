# Two gaps in admission

Open, each with a marked test in `service`. The model that rebuilt admission found them by reading, and neither was run on real processes.

- A call keeps the right of way while its answer is read, however slowly. Giving it up then would let answers pile up beyond the pool. Two uploads that each take over 10 s can also take it from each other, which the test doesn't show.
- Calls that need no token have a share for each connection, so enough connections fill their pool.

## Fixes that were weighed, and not built

- Ending a slow reader's call when another waits would free its memory. But its retry has the same answer, so a caller on a slow line might never get one. A fix has to charge an encoded answer by itself, in a pool of its own.
- A smaller share for each connection only raises the number of connections that it takes. A fix has to end the oldest call that waits for its caller, which needs the sweep to watch these calls as it does those with a token.
  The oldest of all are health watches, and ending one makes a gRPC client leave a replica that is well. Payments, `/healthz` and `/readyz` don't need this pool.
