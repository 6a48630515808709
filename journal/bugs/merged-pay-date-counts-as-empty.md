# A pay date that was merged from the left, or hidden and merged, counted as empty

A tester, a model, found that [the fix to pay dates](pay-date-cell-read-as-past.md) passed on only a visible cell, and only downwards. Every cell that a merged one covers now has its text and its doubt.
Two cases of `sheet.TestAPayDateMustHaveComeAsItIsShownToo` failed before. It costs nothing.
