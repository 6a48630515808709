# A busy shop was not told who had paid it

**Found by** a model that tested the console as a holder.

**How it showed.** After 55 local sales, wages from Earth showed only as a sum. A payment that was set aside also stayed "not known" while the
statement listed it.

**Cause.** The page looked for incoming payments among the newest 50 entries, and stopped asking about a payment once it was set aside.

**Fix.** `GetStatement` with `incoming` lists the next payments that can't be spent yet. It reads only other outposts' streams, from past what is
final or has cleared. The form goes on looking up the key of a payment that was set aside.

**The same mistake elsewhere.** The details of a payment to a frozen account said that the payee could spend it. They now say that it is frozen.

**Tests.** `ledger.TestIncomingListsOnlyWhatCannotBeSpentYet`, `console.TestABusyShopIsToldWhoHasPaidIt`, `TestAPaymentThatWasSetAsideIsStillFollowed`
and `TestAFrozenAccountIsNotToldThatItCanSpend`.

**Cost.** One more call every 2 s for a holder with money on its way. Only a replica of this release answers it.
