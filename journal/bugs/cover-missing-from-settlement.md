# Settlement left covers out

A tester, a model, showed this on real processes. After a restore had covered a credit at Mars, the accounts there held more than its deposits and `settlement` explained.

**Cause.** The sums between outposts counted only entries of the kind `payment`.

**Fix.** A cover counts as paid by the outpost that made it. That outpost has the alarm, and collects the debt. Covers exist only from format 4 on, so no stored sum changes.

**Test.** `requireSettled` in the simulator compares each outpost's accounts with the settlement, after every test of covers and every random restore. `sim.TestTwoRestoresCoverAPaymentWhoseCreditIsLost` failed with it before.

**Covers and the deposit limit.** The tester suspected that covers ignore it, and they do. A cover can't be refused, since its money has been spent. It counts towards the limit, so later deposits are refused.
`verify` had called a cover above the limit malformed, and no longer does. `check.TestACoverMayExceedWhatOneOutpostDeposits` fails without that change.
