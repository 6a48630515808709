# Look-ups of payments took a replica to gigabytes

**Found by** a model that stressed replicas within the documented limits.

**How it showed.** With long memos in the history, a holder's 100 calls of `GetPayment` took a replica to 1.1 GiB, and a gateway's 1,000 to 4.6 GiB.

**Cause.** Each call chose for itself whether to take a scan's slot and to charge for its result. `GetPayment` decodes a block of every stream, and did neither.

**Fix.** There is one gate, `gated`, with the slots, the pacing and the charge for the result. Every read passes it but the few that are small and in memory:
a current balance, the status and the list of conjunctions. That adds `GetPayment`, `GetContacts` and `ListTokens`, and charges for the results of `LookUpKeys` and `GetSettlement`.

**Test.** `service.TestEveryCallGoesThroughTheGate` walks the schema. With the token's pages used up, every read must be turned away unless it is listed as small.

**Cost.** A holder's look-ups run one at a time, and a gateway's six at a time. They can wait behind long scans, and are turned away while their token has its share of pages unsent.
