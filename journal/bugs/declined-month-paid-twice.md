# A memo whose month was declined, or became a Roman numeral, was taken for another

**Found by** a model that read [the fix](next-weeks-rows-stopped-as-dates.md) that brought it. It was shown in Go, and not on separate processes.
A spreadsheet turns a paid row's reference into a date, and its memo from `marzec 2027` to `1 marca 2027`, or from `březen 2027` to `III.27`. The same run then pays the row again.

**Cause.** Two names were one month only if one was the other with letters left out. Declined names change their endings, Greek ones move their accents, and a numeral shares no letters. Yet `II` passed for `III`.

**Fix.** Names are compared without accents, and by their stems too. A numeral may be any named month, but no other numeral.
The invariant: this check can only stop a sheet. It now stops all that it did, but for two different numerals, which no spreadsheet makes from each other.

**Test.** `sheet.TestAMonthIsTheSameHoweverASpreadsheetWritesIt` fails without the fix.

**Cost.** Neighbours with one stem, such as `juin` and `juillet`, count as one month. That stops a sheet only if it keeps last month's run name, and has new references that look like dates. `--allow-duplicate-ref` pays it.
