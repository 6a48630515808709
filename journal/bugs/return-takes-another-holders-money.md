# A return that named its accounts in RtrChain was made between two others

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A reference that was one out took 120.00 from a stranger, and got `ACSC`.

**Cause.** The reader knew only `OrgnlTxRef`, and passed over accounts that it could not read. Whatever it had not read counted as a match.

**Fix.** It reads the accounts, the amount and the remittance text in every place. Places that contradict each other, and an account that can't be read, are mistakes.

**Test.** `clearing.TestAllThatAReturnSaysMustMatch`, `clearing.TestAMistakeStopsTheWholeMessage`.

**Cost.** A return with an IBAN, or with a cut copy of the remittance text, must be corrected.
