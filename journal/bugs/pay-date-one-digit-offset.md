# A past pay date with `GMT+1` was refused

**Found by** a tester (a model), on real processes at c44f9b22. e175e0c4 paid it.

**How it showed.** `2027-01-02 10:00 GMT+1` "can't be read", though the manual allowed an offset.

**Cause.** [Reading the whole cell](pay-date-dotted-hour-taken-for-year.md) brought a pattern that needs two digits for an offset's hours.

**Fix.** One digit is enough after `GMT` or `UTC`, and a space may precede the sign there. Elsewhere it still stops the sheet, since `9:00-5` is a span of hours and `10:00 +1` may be the next day. The manual gives the forms.

**Test.** `sheet.TestAnOffsetAfterGMTOrUTCMayHaveOneDigit` failed without the fix.

**Cost.** None.
