# Losing most of an outpost's disks loses acknowledged payments that no copy has

A limit, which the manual states. **Found by** the models that wrote the restore. They saw it on real processes in 26 of 67 restores ([checks of format 5](../checks-of-format-5.md)).

**Cause.** A payment is acknowledged once a majority of replicas has it. The vault gets it within a second, and another outpost after the light time.

**Why no fix exists.** Take two histories. In one, a payment is acknowledged, and the disks are destroyed before a byte of it leaves them. In the other, it was never sent. All that survives is the same in both, so no restore can keep the payment.
The only cure is to acknowledge later, once some other store has it. That changes the promise and not the argument, which then holds for losing that store too.

| Waiting for | Why it was not built |
|---|---|
| The vault | Every payment would wait for one store that is not replicated, and stop when it does. That trades a rare loss of under a second for a common outage |
| Another outpost | It takes up to 48 minutes, and two weeks in a conjunction |

A caller that needs more can wait until the payment shows at another outpost. [Cancellations, freezes and revocations](K9.md) do wait for the vault.

**Test.** `sim.TestLimitAPaymentThatNoCopyHasIsLostWithTheDisks`, which asserts the limit.
