# An amount in the format `# ##0.00` was refused, for a reason that was untrue

**Found by** a model that tested sheets. 1200 was said to be shown as `12 00.00`.

**Cause.** The workbook library misplaces a format's spaces if it has decimals, and the amount was compared with the library's text. It also ignores `##0.0E+0`.

**Fix.** Under such spaces an amount is the stored number, if the format shows that whole. Any other cell that counts is refused, since its text would be wrong. So is engineers' notation.

**Test.** `sheet.TestFormatsThatTheLibraryGetsWrongAreNotReadByItsText`.

**Cost.** None.
