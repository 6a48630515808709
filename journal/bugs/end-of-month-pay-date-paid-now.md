# "End of January 2027" and 041527 were taken for past dates

- **Found by** a tester (a model).
- **How it showed:** on 9 January 2027, sheets with these pay dates, or with `two weeks after 2027-01-05`, were paid at once.
- **Cause:** unknown words beside an English month or a whole date were dropped. Six digits lost their leading zero, and passed for a spreadsheet's count of days.
- **Fix:** an unknown word can only be the month, between the day and the year. Any other stops the sheet. Five digits are also read as MDDYY and DMMYY, and every reading must have come.
- **A wrong guess:** that the leading zero could be seen. The compared form of a cell drops it, as a spreadsheet does.
- **Test:** `TestAColumnThatSpeaksAgainstPayingStopsTheSheet`, which failed without the fix.
- **Cost:** a past date with a weekday or a zone that is not on the list must be rewritten, or its column ignored. A month alone, such as `March 2027`, still stands for its first day.
