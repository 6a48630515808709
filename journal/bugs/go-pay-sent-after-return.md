# The Go client sent a payment after its call had returned

**Found** by a tester, a model. Calls of `Pay` with different deadlines shared a request while a paused replica held up the handshake. The short calls returned `unknown`, and 20 of their payments were sent and paid afterwards.
The manual says that nothing is sent once a call has returned. The last release does the same.

**Cause.** The request was encoded before it waited for a connection, and was given up only if every caller had left.

**Fix.** Once there is a connection, the client looks at its callers again. If any has left, it sends nothing, and makes the request again without them. That counts as no attempt.
A caller that leaves while the request is being written is told `unknown`, as before.

**Test.** `client.TestAPaymentThatIsCancelledWhileItsRequestWaitsForAConnectionIsNotSent`. Before the fix, it made 40 payments in place of 20.

**Cost.** One more look at each caller's context for a shared request. [The timings](costs-of-format-6.md) include it.
