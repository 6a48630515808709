# The console paid again, unasked, where payments were dated at the genesis

**Found by** a model that tested the console in a browser.

**How it showed.** Mars first started a week after its genesis, in the dark. A holder paid the rent, paid something else, and entered the rent again. The page paid it with no question.

**Cause.** The page judged for itself which like payments were recent, by their dates. [The outpost's search](late-start-sheet-paid-twice.md) already allowed for dates in doubt, and the page threw its answer away.

**Fix.** Only the outpost's search says what is recent. The page searches whenever the account has a like payment, or more entries than it has read.

**Test.** `console.TestTheOutpostSaysWhichLikePaymentsAreRecent` failed before. The script holds.

**Cost.** One more call before a payment that resembles an earlier one.
