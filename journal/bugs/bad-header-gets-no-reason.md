# Some refusals had no reason

A tester, a model, found this. `Content-Type: text/plain`, which is what `fetch` sends by default, got an empty 415. A bad `Connect-Timeout-Ms` or `Connect-Protocol-Version` got a 400 with no `Problem`. `Content-Encoding: GZIP` was refused.

**Cause.** Connect makes those checks before any interceptor runs, and only the interceptor adds reasons.

**Fix.** Admission checks those headers first, and gives `malformed` with the header's name. An encoding's name may be in any case.
An unknown call or compression keeps the code `unimplemented`, which the protocols prescribe and the clients rely on. The manual now lists it.

**Test.** `service.TestABadHeaderGetsAReason` and `TestAnEncodingsNameMayBeInAnyCase` fail without the fix.

**Cost.** Four more look-ups of a header in each call. A wrong content type gets 400, not 415.
