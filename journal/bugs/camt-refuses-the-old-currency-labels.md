# camt.053 refused `--currency XXX`

**Found by** a tester, a model. An export failed with the very code that it writes by default.

**Cause.** The flag was parsed as a currency that the ledger could keep, though it is only a label while the network has none.

**Fix.** It takes any three letters. Once the network has a code, the label must still be that.

**Test.** The script `iso20022.txtar`. The tester's script holds in a copy that accepts format 8 as the end of the upgrade. **Cost.** None.
