# Ctrl-C on a pipeline still said "Nothing was paid"

**Found by** a tester (a model), on real processes at c44f9b22. e175e0c4 has it too.

**How it showed.** A repeat of `export | meridian pay --file -` was interrupted. In about one try in eight it denied what the first run had done. So did `account open` and `token issue`.

**Cause.** Ctrl-C also ends the program that feeds the pipe. If the end of the input arrived before the signal, the sheet looked empty. [The earlier fix](interrupted-open-says-nothing-opened.md) chose its words by the kind of error, and so kept the denial for a bad sheet.

**Fix.** Every sheet that can't be read or used gives "Nothing was sent this time", which is true whatever came before. Looking for the signal after the reading would only narrow the race.

**Test.** `cli.TestASheetThatEndsEarlyDoesNotDenyWhatAnEarlierRunDid` failed without the fix. The tester's script gave 18 denials in 120 tries before, and none after.

**Cost.** The wording changes for bad sheets too. When the end of the input comes first, the exit code is still 1, since the command can't tell that from an empty sheet.
