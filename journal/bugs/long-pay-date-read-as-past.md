# More pay dates that were ahead were read as past

Testers, both models, had rows paid at once whose pay date was `27-Mar-15`, `lundi 1 mars 2027` or `令和9年3月25日`.

**Cause.** `dateReadings` put the year last if a month was named. It also dropped the words that it didn't know, so a day became a month, and an era's year became one of this century.

**Fix.** Two short numbers around a month are read both ways. A word that is not understood may be any month, and makes a date of three numbers unreadable unless the year is whole and the word lies outside them. A leading `mar` beside such a word may be a Tuesday. The message says how to write the date.

**Test.** The new `due` cases of `sheet.TestAColumnThatSpeaksAgainstPayingStopsTheSheet` fail without the fix.

**Cost.** A past date such as `28-Feb-27` could be in 2028, so it needs its whole year or `--ignore-column`. A workbook's date cell is no exception, since the spreadsheet may have misread what was typed.
