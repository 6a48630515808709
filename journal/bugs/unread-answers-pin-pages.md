# Small unread answers used up a replica's memory

**Found by** a tester, a model. A portal left 400 answers of 6 KB unread while two auditors read large pages. Spare memory fell from 308 MiB to between 13 and 45, and in some runs another token's feeds ended with `overloaded`.

**Cause.** Connect encodes every answer into a buffer from one pool, which keeps buffers of up to 8 MiB (`internal/bufferpool` in v2.0.2). An answer that waited for its caller kept such a buffer, while admission counted 24 KiB.

**Fix.** An answer that fills under half of its buffer is copied, and sent once Connect has given the buffer back. That is still before the call's slots are released. In the same case, spare memory now stays at 307 MiB.

**Test.** `service.TestASmallAnswerWaitsWithNoLargeBuffer` measures the buffer that is out during a write, and fails without the copy. It plays Connect's part, so it would not notice a change in Connect.

**Cost.** One more copy of such answers, if they are over 1 KiB. A single payment's answer is shorter.
