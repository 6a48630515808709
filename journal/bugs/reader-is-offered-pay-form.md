# The console offered auditors a payment form that did nothing

**Found** by a tester, a model. The last release did not have it.

**Cause.** The fix that hides the form at a retired outpost showed it again everywhere else, at each poll. The test looked only for the notice "This token only reads".

**Fix.** The form stays hidden for a token that only reads.

**Test.** The browser test that signs in as an auditor now looks at the form.

**Cost.** None.
