# A last disk's opening was lost where banks had all the high numbers

**Found by** a model that followed [a lead](leads-that-were-no-faults.md) from a testing model's reading of the code.

**How it showed.** A bank had the numbers from 10,000,000 to the last. An operator's opening with no number was in the last disk's tail. On real processes the restore dropped it, and its retry got `no_account_numbers`.
In the ledger's test the payment after it was dropped too, and a tail's payments may have been acknowledged.
If the bank's range ended at 66,200,000, the opening got a number just after that. Every restore would choose the same one, and lost accounts are likeliest there.

**Cause.** A restored outpost [draws its place](K12.md) from ten million up. If every draw lay in a bank's range, numbering stood in that range all the same. A tail's opening must not be refused, so it looked for a number above the bank.

**Fix.** From format 6, the place is then drawn within the longest run that the banks leave. Only a tail's openings use that place. New openings must still name their account.

**Test.** `recovery.TestATailsOpeningIsKeptWhereBanksHaveEveryPlace` failed in both ways without the fix. Both cases hold on real processes.

**Wrong guess.** The lead was that a refused opening might be remade. A refusal makes no entry, so none is.

**Cost.** Such a place is not known to be clear of lost numbers, as is true of any tail's when no clear run is left. The chance of meeting one grows as the run shrinks. A tail still stops if every number above the place is taken.
