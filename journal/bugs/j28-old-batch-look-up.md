# A batch of several payers from before format 3 could not be looked up

**Found** in the journal, which admitted it.

**Cause.** Its key is recorded once, in the outpost's scope, and a look-up read only the payer's.

**Fix.** A look-up that finds nothing reads that record too. It names the first row, which answers the first payer. For another payer the entries that follow are hashed until they give the
batch's fingerprint, which proves where it ends. Going by times of acceptance alone would have answered with a neighbour's payment.

That leaves a refused batch, which names no payer, and the later payers of a batch with payee names or row keys, which entries don't keep. They still get `not_found`, and sending the batch again gives its answer.

**Test.** `TestEveryPayerFindsTheKeyOfAFormat2Batch` failed before.

**Cost.** A look-up of an unused key probes the key store twice. Payments are unchanged.
