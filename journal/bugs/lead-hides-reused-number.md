# Under a lead, a capture or a closed account paid the new holder of a lost number

**Found by** a tester, a model, by reading. Another reproduced it in a test of the ledger, and not on real processes.

**How it showed.** Earth had a lead of 20 hours. It made a hold for a new account at Mars, and closed an account into it. A restore dropped that opening, and an hour later Mars gave the number to a stranger. The capture and the closed account's next credit both went to the stranger.

**Cause.** The guards asked whether the opening's stamp was above that of the hold or the closing. A lead or a promise puts those stamps hours ahead.

**Fix.** From format 6 they also compare dates, if a restored outpost made the opening. An outpost dates nothing before an opening that it holds, so the right payee never fails that test. Both guards now share their code.

**Test.** `holding.TestNeitherACaptureNorAClosedAccountPaysTheNewHolderOfALostNumber` failed before, with the lead. It also pays a new holder who was named after the opening.

**Cost.** Once the payee's outpost has been restored, such a payment reads one or two more entries.

**What was left.** The dates could not tell if the payer's clock was far ahead. [A later fix](fast-clock-hides-reused-number.md) does without them.
