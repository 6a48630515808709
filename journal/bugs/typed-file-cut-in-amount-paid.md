# A file with a space after each comma was paid although it was cut inside its last amount

**Found by** a model that tested the fixes to sheets. It paid 12.00 for 1250.00, and 1.25 for 1,250.00. So does the last release.

**Cause.** We took a space before the amount as a sign that a person had typed the file, and so that it was whole. It shows neither.

**Fix.** That exception is gone. The message asks for a line end.

**Test.** Two cases of `sheet.TestARowThatLacksCellsIsPaidOnlyIfItReadsOneWay`.

**Cost.** A typed file is refused if its last row has no line end, leaves cells out, and ends in an amount with no cents. The case "typed by hand" of
`TestEveryWayOfSavingGivesTheSamePayments` was such a file, and can't be told from a cut one. Its last amount now has cents.
