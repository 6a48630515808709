# An old balance was given a recent time

**Found by** a model that tested the console as a holder.

**How it showed.** After a spell with no majority, the last replica was lost. The page then dated the balance by the last status.

**Cause.** The page's warning replaces the account's, and knew only its own time.

**Fix.** A warning gives the oldest time of the parts under it, with the date if that is not today.

**Test.** `console.TestAnOldBalanceIsGivenItsOwnAge`.
