# A pay date that was no count of days was read as long past

**Found by** a tester, a model, as it tried [the fix to pay dates](pay-date-cell-read-as-past.md), which had caused it. A typed `23:59`, or `01/03/28` in the format `00/00/00`, was paid at once.

**Cause.** We had put the stored day in place of the text, and assumed that every number in such a format counts days.

**Fix.** The stored day is one more reading, and every reading must have come. A time whose format adds a zone counts as 12 hours west of UTC.

**Test.** `sheet.TestAPayDateMustHaveComeAsItIsShownToo` failed before.

**Cost.** A past date that is stored as its digits, such as 120320, can stop a sheet.
