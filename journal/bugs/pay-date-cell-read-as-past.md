# Some pay dates that were still ahead were paid at once

**Found by** a tester, a model, on real processes. e175e0c4 pays them too.

| Cell | Cause | Fix |
|---|---|---|
| A workbook's date in a format with an era, with no year, or of one country, and one that its format hides | A pay date was judged by the library's text | It is judged by the day that the cell stores too. A hidden one stops the sheet |
| A date that is merged down from a spare row | The cells under it counted as empty | In a column of pay dates or statuses, they have the merged cell's content |
| `٢٨ Jan 2027` | Digits outside ASCII were dropped, which left a month | They are a word that is not understood |
| `4th Friday January 2027` | Only the form with "of" was refused | Both are |

**Tests.** `sheet.TestAPayDateIsJudgedByTheDayThatItsCellStores`, and two cases of `TestAColumnThatSpeaksAgainstPayingStopsTheSheet`, failed before.

**Two of the tester's leads** were real too, and each has a test that failed before.
A conditional format could add a zone to a `release_at`, which was then read as UTC (`TestAConditionalFormatCanGiveAReleaseTimeAZone`).
A pain.001 that declared `utf8` had its bad bytes replaced, where `UTF-8` stops it (`TestBytesThatAreNotTheDeclaredUTF8StopAPain001`).

**Left alone.** A bare date is a day in the clerk's own zone. `2027-01-09 23:00 PST` is paid from the start of that day. A pay date names a day, and only a time in the manual's form makes it an instant.

**Cost.** A stored 25 March that is shown as `Mar 2027` now waits for the 25th.
