# A return whose id was one out was made of a payment that had no references

**Found by:** A model that reviewed 46dfa334. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** The UETR and end-to-end id were another payment's, and a stranger paid 120.00. An id that did not parse was dropped without a word.

**Cause.** A reference that the entry lacked counted as a match.

**Fix.** It is a mismatch if the entry is known to lack it. If the details are pending or lost, the return must name both accounts. The first sketch let those pass, which is the same bug after every blackout. An id that does not parse is a mistake.

**Test.** `clearing.TestAllThatAReturnSaysMustMatch`.

**Cost.** A return that gives a UETR of its own for a payment that had none is `PDNG`.
