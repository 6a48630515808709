# The console did not outlast its replica if IPv6 addresses had leading zeros

**Found by** a tester, a model, in a real browser over TLS.

**Cause.** A browser names a page's origin by the shortest form of its address. The replicas compared that with the network file's spelling, and allowed none of the page's calls.

**Fix.** They use the shortest form.

**Test.** `service.TestOriginsAreSpelledAsBrowsersSendThem` failed before, in its new case. The script holds.

**Cost.** None.
