# A run that was suspended for days paid rows that another had paid meanwhile

**Found by** a model that tested sheets. A run had reserved its rows and was stopped with SIGSTOP. After four and a half days a colleague paid the sheet, and the first run, once resumed, paid it again.

**Cause.** A reservation was a lease with no fence: it ended, and nothing told its holder. A run that was held up between its search and its reservations had the same hole.

**Fix.** A run notes its period before it searches, and sends the end of the next period with every batch, as `not_after`. The leader turns a later batch away, and the rows stay unsettled until the run is repeated.
If neither of two runs' searches found the other's payment, their periods are then neighbours, so one sees the other's reservation.

**Test.** `payrun.TestARunWhoseReservationsHaveEndedPaysNothing` pays twice without the fence.

**Weighed.** Having the command read the clock before each batch needs no new field. But the pause can come after that, as it did here, inside the client's own retries.

**Cost.** One comparison for each batch, and one call for the status in place of one for each batch of reservations. A run has 2 to 4 days of mission time, which is 48 minutes or more at 60 times real time.
A leader of an earlier release ignores the field.
