# Ctrl-C on a repeated sheet of accounts said "Nothing was opened"

**Found by** a tester (a model), on real processes at 97f4dd51. e175e0c4 has it too.

**How it showed.** A sheet was opened, and its repeat was interrupted while it read the file. The message denied what the first run had done, and gave no advice to repeat.

**Cause.** [The fix for payments](interrupted-rerun-says-nothing-paid.md) was made in that command alone. `token issue --file` had the mistake too.

**Fix.** The three commands share one function. After an interruption or an outage they say that nothing was sent this time, and to run the command again.

**Test.** `cli.TestAnInterruptedSheetDoesNotDenyWhatAnEarlierRunDid` failed for both commands without the fix. The tester's script holds.

**Cost.** Such an interruption exits with 3, where it gave 1.
