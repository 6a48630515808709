# Two gaps in admission

Open, each with a marked test in `service`. The model that rebuilt admission found them by reading, and neither was run on real processes.

- A call keeps the right of way while its answer is read, however slowly. Giving it up then would let answers pile up beyond the pool. Two uploads that each take over 10 s can also take it from each other, which the test doesn't show.
- Calls that need no token have a share for each connection, so enough connections fill their pool.
