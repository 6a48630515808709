# Each outpost rejected the return that the other had made

**Found by:** A model that reviewed 46dfa334. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** One file went to Earth and to Mars, and the bank repeated each rejected return under a new id.

**Cause.** `wrong_outpost` became `RJCT`, and only a pacs.008 was checked for its outpost.

**Fix.** A return that names a payee elsewhere fails the whole message. One that names none is `PDNG`.

**Test.** `clearing.TestAMessageWaitsForItsOutpostItsDayAndOneCurrency`.

**Cost.** A bank must split its file by outpost.
