# A remade opening took the number of another of the bank's customers

A model wrote this. **Found by** a tester, a model: Bob was given `mars:100`, a restore from a deposed leader's disk made Alice's unacknowledged opening under that number, and Bob's wages went to her.

**Cause.** Automatic numbers in a tail are listed, so that they are chosen anew. `decideForBank` chose its own number before `Append` could list it.

**Fix.** From format 8 a bank's automatic numbers are listed too. The opening is made again under a number that the restore draws, outside every bank.

The review proposed to stop the tail at such an opening. That would drop acknowledged payments which the disk has, to guard against an opening that was not acknowledged. Counting down from the top of the bank's range was rejected too: a bank also chooses numbers itself, so none is known to be unused.

**Test.** `restoring.TestABanksOpeningLosesItsAutomaticNumberWhenItIsMadeAgain`.

**Cost.** The bank can't use the account until an operator adds its number to the bank's. A tail that was written in format 7 keeps its numbers, as old logs must replay alike.
