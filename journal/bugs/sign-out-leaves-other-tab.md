# Signing out left the holder's other tab open

A tester, a model, signed in as one holder in two tabs, and signed out in one. The other still showed the account.

**Cause.** Each tab keeps its own token, and told the others only of its payments in doubt.

**Fix.** Signing out names the person to the other tabs at that address. Those of the same person erase their storage and end. A tab at another replica's address can't be told, since a browser keeps origins apart.

The tester also saw that a revocation leaves the last payment in the tab's storage. That is left: it lets a holder with a new token settle a payment in doubt, and anyone else's sign-in erases it.

**Test.** `console.TestSigningOutEndsTheHoldersOtherTabs`, in Chromium, which fails on the old page. The fix costs nothing.
