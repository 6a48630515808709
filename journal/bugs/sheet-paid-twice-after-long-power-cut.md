# After a power cut of over five days, a sheet was paid again an hour later

**Found by** a model that tested sheets. Mars was off for six days and came back in the dark. A clerk paid the wages, the clock was set, and the same sheet was paid again under another name.

**Cause.** After a power cut the clock goes on from its last reading, until it leaps. The search for duplicates took a payment's age from its date, so the leap made new payments old at once.
Reservations went by the same clock.

**Fix.** A payment ages only while its outpost is seen to run. The ledger records each gap of over an hour between its readings, and a search passes over those gaps.
It counts back from the last committed reading, since the clock may have leapt a moment ago. A reservation's period leaves the gaps out too.
The same record has the first reading after the genesis, which replaces [each replica's own note of that](quiet-week-after-late-start-stops-sheet.md).

**Tests.** `ledger.TestAPaymentAgesOnlyWhileTheClockRuns` and `payrun.TestAReservationOutlastsALeapOfTheClock`. Both fail if the gaps are not used.

**Weighed.** Recording only the gaps during which the `clock` alarm was up would spare outages. But a machine with no battery starts at the time when it stopped, and raises no alarm.
A restore's jump was left out at first, which was [a mistake](restore-ages-payments.md).

**Cost.** A few comparisons for each command. Nothing tells an outage from a leap, so after an outpost was down for over two days, a weekly sheet with the very same memos is stopped once, until `--allow-duplicate` is given.
It needs format 4.
