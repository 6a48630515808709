# A return by reference paid the wrong payer while the right credit could not be seen (Q1)

**Found by:** the model that wrote the search, which listed it as a limit; a tester showed it on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** Two payers used `INV-1001`. One credit's details were pending, or it was on its link, so the other was the only match and went back.

**Cause.** A reference was taken to name one payment in the whole network. No outpost can know that, for a UETR either: a payer chooses it, and an onward payment keeps it.

**Fix.** A reference counts only between two named accounts. A twin that is still on a link then has the same payer and payee, so no stranger's money moves.

**Test.** `clearing.TestAReferenceNeedsBothAccounts`.

**Cost.** A return with only a reference is `PDNG`, which the manual and the example had allowed.
