# An old keyed request gave a token for another bank's accounts

A model found this as a tester, on real processes, and another model fixed it. Once a rotation or a restore had ended every token, repeating `token issue --bank first --key K` gave a working token, though the accounts had gone to `second`.

**Cause.** A repeat only checked that some bank had exactly those accounts.

**Fix.** It checks the name too. A request with no name is refused if any of its accounts has ever changed banks, since its record doesn't say which bank it was for. A new key gets past that.

**Test.** `service.TestAnOldKeyGivesNoTokenOfTheNextBank`.
