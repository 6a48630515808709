# An atomic batch with an old opening's key stopped a bounded outpost

A model wrote this. **Found by** a tester, a model. With both stores away, the batch closed all three replicas until a store came back.

**Cause.** Openings have their keys in the outpost's scope, as had some batches of formats 1 and 2. The apply loop read the entry to tell which it was, and the leader had sent no verdict on it.

**Fix.** A network that was founded in a later format has no such batch, so nothing is read. In an older one the leader sends the entry, as it does one that a row names. No answer changes. See [the rule](../commands-read-no-cold-files.md).

**Test.** `sim.TestABatchWithAnOldOpeningsKeyReadsNoColdFile`.

**Cost.** In a network from before format 5, the leader looks each atomic batch's key up once more, and turns that one batch away if the entry can't be fetched.
