# A revoked token's command got in just as a restore ended

**Found by** a tester, a model, in [the fix before](revoked-operator-plans-during-restore.md). With 64 callers repeating `PlanConjunction`, one got 200 in 4 runs of 4, and payments were stamped 25 days ahead.

**Cause.** The service checked the token before the closing was applied, and the command followed the closing in the log. By then no token was in doubt, and this one was dropped and not revoked, so the ledger took it.
We had written that such a command takes effect "as if it had come a moment sooner". A moment sooner it is refused too.

**Fix.** From format 4 a command has the life in which its token was issued, and the ledger makes the service's check again as it applies it.

**Test.** `sim.TestACommandJustBehindTheEndOfItsTokenIsRefused` fails without the ledger's check. Only the tester's script, which held 3 times of 3, shows that the service fills in the field.

**Cost.** A few bytes in an operator's command.
