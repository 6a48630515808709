# February's return got the answer of January's

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** Two rents had one reference. The second return was `ACSC`, with the first one's id, and no money moved.

**Cause.** A return of any payment that the search found was taken for this return's first answer.

**Fix.** With no `RtrId` the key is known only once one payment fits. Two give `PDNG`, `ambiguous`.

**Test.** `clearing.TestAReturnWithNoIDIsMadeOnceForEachPayment`. Its script sent a return with no accounts, so a copy that names both was run.

**Cost.** A repeat by reference with no `RtrId` is `PDNG` once its credit has a twin, until it gives the id.
