# White on red, with striped rows, refused a workbook

**Found by** a model that tested [the fix for two rules that hide a cell](unseen-under-scale-or-two-rules.md), which brought it.

**Cause.** Two conditional formats were laid over each other in both orders, so white ink was tried on the stripes' grey, which the first rule's own fill covers.

**Fix.** They are laid in the order of their `priority`, and in both orders only if that is equal or missing.

**Test.** `sheet.TestRulesThatHideACellTogetherAreRefused` fails without the fix. It also has the stripes first, which does hide the amount.

**Cost.** None. `stopIfTrue` is still not read, which can only refuse too much.
