# Dollars were paid one for one as euros while the alarm was up (Q14)

**Found by:** the model that added currencies, which listed it as a limit; a tester showed it on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** Mars's file said `USD` and Earth's `EUR`. A pacs.008 of USD 100.00 gave Earth 100.00.

**Cause.** A file was compared only with the code of the replica that took it.

**Fix.** An outpost that has the alarm `currency` takes no pacs.008, pacs.004 or pain.001, and no sheet that names a currency. Before it has heard the other outpost, it can't know.

**Test.** `clearing.TestAMessageWaitsForItsOutpostItsDayAndOneCurrency`, `sheet.TestAFileThatNamesACurrencyAsksEachHomeAboutIt`.

**Cost.** Such a file makes one more call to each payer's home, and sends nothing unless all of them answer.
