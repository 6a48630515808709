# A rejected payment was made when its message came again

**Found by:** A model that tested 46dfa334 on real processes. A model made the fix and wrote this. [The design](../returns-and-rejections.md) has the rules.

**How it showed.** A row that the token did not cover was `RJCT`. The bank paid it under a new `TxId`, and the first message then paid it again.

**Cause.** `RJCT` was the default, also for answers that leave the key unused.

**Fix.** `RJCT` needs a record in the ledger. Everything else is `PDNG`, with the advice to keep the id.

**Test.** `clearing.TestOnlyWhatTheLedgerRecordedIsRejected`, `service.TestBanksThatFollowTheReportsPayAndReturnEverythingOnce`.

**Cost.** A program that repeats every `PDNG` unchanged may loop. The command exits 3 for such rows, where it exited 1.
