# `account list` showed old balances in a blackout, and didn't say so

**Found by** a tester, a model, on real processes. A day into a blackout it printed "1 accounts at mars hold 9000.00 in all", when two accounts held 1700.00.

**Cause.** The default is the final balances, and only `--help` and `--json` said that.

**Fix.** The output calls them final, names their position, and says what they leave out and how to count it. The default stays, since the API and the CSV call the figure `final_minor`, and scripts rely on that.

**Test.** `cli.TestScripts/bank`. The tester's script holds.

**Cost.** One more line of output, which goes to standard error for CSV and `jsonl`.
