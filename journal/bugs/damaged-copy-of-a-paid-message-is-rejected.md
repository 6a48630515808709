# A damaged copy of a paid message was rejected

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A copy with the payee `MARS:2` got `RJCT`, `AC01`, and the bank paid again under a new id.

**Cause.** Only the payer was checked before the batch was sent, and the ledger calls a malformed row invalid without looking at its key.

**Fix.** The reader checks both accounts, the references and the name, so the whole message fails and names the line.

**Test.** `clearing.TestAMistakeStopsTheWholeMessage`, `service.TestBanksThatFollowTheReportsPayAndReturnEverythingOnce`.

**Cost.** One malformed row holds up its whole message.
