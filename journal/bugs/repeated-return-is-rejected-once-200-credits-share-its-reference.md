# A repeated return was rejected once 200 later credits had its reference

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The repeat got `RJCT`, `ambiguous`, and the bank returned the money again.

**Cause.** Earlier returns were looked for only under the newest 200 matches.

**Fix.** The `RtrId` is looked up before any search, and the 200 are gone.

**Test.** `clearing.TestAReturnKeepsItsAnswerWhateverASearchWouldFind`. Its script sent a return with no accounts, so a copy that names both was run. Its later credits are between those two accounts, so that they still fit.

**Cost.** None. A repeat is quicker, since it searches nothing.
