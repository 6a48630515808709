# A batch that format 3 answered pays again with another payer

Still open. A model that tested [the fix](n16-batch-key-other-payers.md) showed it across an upgrade.

Format 3 stored such a key only as a hash under each payer, so nothing finds it without a payer. It behaves as that release promised, and the manual now says so.
