# A rerun that was stopped kept its rows reserved

**Found by** a model that read the code. A run was interrupted, and its rerun was stopped by the duplicate check. For 2 to 4 days, no other run could pay its other rows.

**Cause.** A command gave up only the reservations that it had come across while reserving, and a run that the search stops never gets that far.

**Fix.** A stopped run reads the reservations of all the rows that it would have paid, and gives up its run's, [by the one rule](retry-pays-without-reservation.md). It passes over rows that repeat a payment, since that stops others for longer.

**Test.** `payrun.TestARerunThatIsStoppedGivesItsRowsUp` fails without the fix. It also checks that the interrupted command's batch, arriving late, pays nothing.

**Left as it is.** A tester, a model, saw that a plain rerun doesn't give up what an interrupted `--retry-refused` holds. It tries none of those rows, and would cancel a colleague's retry that is still going. The guide now says to repeat a run with the same flags.

**Cost.** Three more look-ups for each row that a stopped run holds back.
