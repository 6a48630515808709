# An amount was paid although a color scale, or two conditional formats together, hid it

**Found by** a model that tested sheets: black on the dark end of a scale, and red ink from one rule on a red fill from another. It also saw an amount under a button paid, and a 2 that was repeated across its cell.

**Cause.** A scale's colors were not read, each rule was laid over the cell alone, and only comments counted among the old kind of shapes.

**Fix.** A scale counts as a gradient, and a gradient has every brightness between its stops. A rule that sets the ink is tried with every other rule for the cell, [by priority](white-on-red-with-stripes-refused.md). Buttons cover cells, and a repeated number is refused.

**Test.** `sheet.TestRulesThatHideACellTogetherAreRefused`.

**Cost.** Rules are not evaluated, so two that can never hold together may still refuse a cell, if one sets only the ink or only the fill.
