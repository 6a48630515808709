# HTTP/2 answers that nobody reads take memory without bound

Open. The script is the test. No fix has been tried.

**Found by** a tester, a model. Twelve connections with a window of 0 and 8,000 calls each took a replica with 10 accounts to between 684 and 1,069 MiB. Ordinary client libraries set no such window. Payments were still answered.

**Likely cause.** A short answer is buffered, so its handler returns and gives up its charge. net/http keeps the goroutine until the body has been sent. `/healthz` and `/readyz` are not charged at all.

**To try.** Flush within the charge, and charge those two paths. Or close a connection that has many unfinished streams outside all calls.

Two smaller gaps in admission are open too, each with a marked test in `service`. The model that rebuilt admission found them by reading, and neither was run on real processes.

- A call keeps the right of way while its answer is read, however slowly. Giving it up then would let answers pile up beyond the pool. Two uploads that each take over 10 s can also take it from each other, which the test doesn't show.
- Calls that need no token have a share for each connection, so enough connections fill their pool.
