# A gRPC call over HTTP/1.1 lost its status

**Found by** a tester, a model. A payment was made, and its client reported `internal: no Grpc-Status trailer`, also on every repeat.

**Cause.** The writer that states an answer's length has no `Flush`. Connect relies on a flush to get a chunked answer, and net/http drops the trailers of any other.

**Fix.** gRPC over HTTP/1 gets the plain writer. A `Flush` for all would have added a write to each call over HTTP/2. HTTP/1.0 has no trailers, so gRPC can't work there.

**Test.** `service.TestAPaymentByGRPCOverHTTP1GetsItsStatus`. **Cost.** None.
