# A sheet under a new run name pays again, after 5 days or with a reworded memo

**Found by** a model that tested sheets. It stood as a limit, with [a short argument](n15-changed-payer.md#what-is-left). Another model tried to break that argument, and could not. It is not fixed.

**Cause.** A run's name is the only thing by which a clerk says that a sheet is new.

**Why no fix is possible.** Take the same file under a new name after 7 days. In one world it is a mistake, and in another it is next week's wages. Or take the same rows with a new memo after a day: a mistake, or the next day's allowance,
with its date in the memo as the guide advises. The command, the file, the folder and the ledger are the same in both worlds, so any rule pays both or refuses both.

**Why refusing both ends nothing.** Every honest repeat would then need the override, so it would be in the script that makes the mistake too. It would also turn off the check for exact repeats, which works.
The second release tried such guesses, [with that result](../sheets.md#guessing-at-duplicates-and-why-it-went). A longer search stops weekly sheets, and a hash of the file is the same guess.

**Test.** `payrun.TestLimitARenamedRunLooksLikeTheNextOne` asserts the limit.
