# During an upgrade, a statement's later pages left its period

**Found** by a tester (a model). With one replica still on the second release, an upgraded one gave February's entries on page 2 of March.

**Cause.** The period is in a page token's label, and labels were left out until format 3.

**Fix.** A token of a period always has its label.

**Test.** `TestAPageKeepsItsPeriodInEveryFormat` failed before.

**Cost.** A replica of the first two releases refuses such a token as `malformed`, so a program that changes to one between pages must start again. It would otherwise have read on past the period.
