# A chunked request on a slow line was cut off as a stall

**Found by** a tester, a model, as a lead: one large HTTP/1 chunk at 8 kbit/s. We showed it in a test, and not on real processes.

**Cause.** Go's reader of chunks returns only when its buffer is full, so a call that was moving seemed to have waited 10 s for its next byte.

**Fix.** Such a request is read 4 KiB at a time.

**Test.** `service.TestALargeChunkOnASlowLineIsNoStall` failed before.

**Cost.** More system calls for chunked requests. Under TLS a whole record, of up to 16 KiB, must still arrive within 10 s.
