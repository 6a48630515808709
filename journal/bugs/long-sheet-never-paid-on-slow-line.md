# A long sheet was never paid over a slow line

**Found by** a tester, a model, as a lead. Through a proxy at 512 kbit/s, a sheet of 10,000 rows exited with 3 each of three times, and told the clerk to run it again. Nothing was paid.

**Cause.** Every call had 10 seconds, and a full batch takes longer than that to cross such a line.

**Fix.** Without `--timeout`, a sheet's call gets 5 ms more for each row that is on its way. No key or rule changes, and `not_after` still ends a late batch, so it can't pay a row twice.

**Test.** `payrun.TestALongSheetIsPaidOverASlowLine` fails without the fix. Through the same proxy, the sheet is now paid by one command.

At first every search got a minute, as a tester, a model, noticed. It now goes by the sheet's rows too, and `TestAShortSheetWaitsNoLongerThanOtherCalls` fails without that.

**Weighed.** Halving a batch that ran out of time would suit any line. But an outage looks the same, and an atomic batch can't be halved.

**Cost.** A long sheet gives up on an outpost that is down after 30 to 60 seconds, not 10. It still says after a few seconds that the outpost doesn't answer. Below 256 kbit/s, or with very long memos, it needs `--timeout`.
