# A row whose refusal was in doubt was blamed on another run

A tester, a model that had not written the code, found this. After a last-disk restore the dry run showed the row as new, and the run refused it, even with `--retry-refused`, saying that another run had started to pay it.

It shares its cause, fix and tests with [the sheet that could not be paid](sheet-unpayable-after-last-disk.md).
