# A batch that format 3 answered pays again with another payer

Still open. A model that tested [the fix](n16-batch-key-other-payers.md) showed it across an upgrade.

Format 3 stored such a key only as a hash under each payer, so nothing finds it without a payer. It behaves as that release promised, and the manual now says so.

The only search left is to try the key under every account of the outpost, for each new atomic batch of a gateway's or an operator's, while it is applied. That is some 20,000 look-ups a batch on the reference network, for ever.
It would also be wrong: a record doesn't say who sent it or whether it was a batch's, so a holder's own payment with that key would block the batch. No migration can add the missing record, since the key's text was never stored. Not built.
