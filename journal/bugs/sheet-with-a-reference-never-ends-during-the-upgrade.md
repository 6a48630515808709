# A sheet with a reference never ended during the upgrade from the sixth release

**Found by** a tester, a model. While one outpost ran 09e19816, a holder's sheet with remittance text in a late row was paid in part, and then retried without end.

**Cause.** A large batch is settled in parts. The refusal of details came only with the part that had them, and so became `unknown`, which a client repeats.

**What remains.** No code was changed. Details are refused only until every outpost reads format 7, and the sixth release may not run beside this one. So it can't arise once the upgrade to 46dfa334 has ended everywhere.
The pattern remains: anything that needs a new format must be refused before a batch's first part.

**Test.** None, since the case needs a release that is no longer supported beside this one.
