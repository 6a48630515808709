# `backup compare` said that a final payment had moved no money

A model that tested the operator's tools found this. After a second restore from the same last disk, `compare` listed a payment that was final under a new id.

It has the cause and the fix of [the remade ids](known-n13-j6-new-ids.md): a closing didn't carry what its restore had lost and remade. `compare` looks for the remade entry only if the old id is known to have been remade, and that had been forgotten. It now also steps over covers, and follows accounts that got new numbers.

`sim.TestAnUncommittedPaymentNeverTakesALostOnesID` shows that the old id's answer outlasts another restore.
