# A slow but steady reader lost its connection

**Found by** a tester, a model, by reading. Another reproduced it over TCP on loopback. A caller that took 17 kB a second, eight times what is required, got 4 MB of an answer of 16.

**Cause.** The server judged a reader by how much one blocked write had moved in 30 s. Linux wakes a writer only once much of its buffer is free, and that buffer grows to megabytes. So the write had moved nothing.

**Fix.** A write that has timed out is tried once more, which takes whatever room there is, and that counts too.

**Test.** `front.TestASlowButSteadyReaderGetsItsWholeAnswer` failed before.

**Cost.** A reader that has stopped is cut off 5 ms later.
