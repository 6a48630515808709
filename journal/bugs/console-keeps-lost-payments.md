# After a restore, a holder's page went on listing lost payments

**Found by** a model that tested the console in a browser.

**How it showed.** The holder had pressed "Older entries". A restore lost those, and the page still listed 100 of them, under "Newer entries have come".

**Cause.** When the oldest entry on show was not in a fresh reading, the page took the list to be overtaken, and never read it again.

**Fix.** The list starts again from the latest entries whenever the status shows another restore.

**Test.** `console.TestAHolderAfterARestore` has the case, and failed without the fix. The script holds.

**Cost.** A reader loses their place once for each restore.
