# An atomic batch's key paid again if no payer was the same

**Found** in the manual, which admitted it. A batch was sent again under its key with its payer corrected, and both were paid.

**Cause.** The key was recorded under each payer and nowhere else. One scope for the whole outpost had been [turned down](../keys.md#an-atomic-batchs-key), because
holders could then use up each other's keys and learn of them.

**Fix.** That objection is to holders, and a holder can't change a batch's payer. Gateways and operators can, and may read every account already. So in
format 4 their batches carry a flag, and use the key up for the whole outpost as well as for each payer. The record lies apart from the openings' keys.
Scoping it to the token was the other choice, but a token is replaced every 90 days.

**Tests.** `TestABatchsKeyPaysOnceWithNoPayerTheSame` failed before. The service's tests of batches have a case with a gateway and a holder.

**Cost.** One more record for such a batch ([timings](costs.md)). A gateway that gave the same key to different payers' batches now gets `key_reused`, and must keep
them apart. A batch that format 3 answered has no such record, and none can be made, so its key is still only its payers'.
