# A read-only holder took a replica to 1.5 GiB with Connect's GET form

**Found by** a model that tested the API.

**How it showed.** A `FindPayments` of 4 MiB is 4 KB as gzip in a URL. 120 of them at a time were all let in.

**Cause.** Admission meters the body, and Connect takes a GET's request from the query and inflates it itself. The handler then gave back the cost of bytes that were never charged.

**Fix.** Every call is a POST, which is all that the manual ever showed. A search gives back no more than its body was charged.

**Test.** `service.TestEveryCallGoesThroughTheGate` tries a GET of every method.

**Cost.** A Connect client that was set to use GET for reads must be set back.
