# A file's dates went by any outpost's clock

- **Found by** a tester (a model). It came with 1e595757, and was never released.
- **How it showed:** while Earth awaited a restore on machines that were 30 days fast, a sheet within Mars that was due in 20 days was paid at once. With Earth's clock unset, a pain.001 that was due was refused.
- **Cause:** the command took the first status that any outpost gave, and a status needs no majority. After two seconds of silence from each it took the clerk's clock.
- **Fix:** each row's date goes by its payer's home. That outpost first answers a look-up, which only a replica that has caught up does. If it gives no time, the file stops.
- **Test:** `TestOnlyThePayersHomeMakesADateCome`. It replaces `TestAClerksFastClockMakesNoDateCome`, whose function is gone, and keeps its case.
- **Cost:** two calls for each payer's home, for a file with dates. Such a file stops as it is read, with no report of rows, while one of those homes is down.
