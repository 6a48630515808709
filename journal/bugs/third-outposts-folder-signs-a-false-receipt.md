# Any outpost's folder could sign a receipt for any payment

**Found** by a model that read the manual (Q58), and shown by another. A key from Ceres signed a payment from Earth to Mars that was never made, and `receipt verify` passed it.

**Cause.** Nothing compared the signer with the accounts. The manual left that to the reader.

**Fix.** `Keys.Receipt` refuses a signer that is neither party's home, unless the caller names it, as with `--signer`. A checkpoint is any outpost's to sign. `verify --receipts` still takes any signer, since it compares the receipt with the history.

**Test.** `receipt.TestOnlyAPartysHomeSignsUnlessAnotherIsNamed`. The simulator's storm asks any outpost for receipts, so it now names the one that it asked.

**Cost.** Whoever checks a receipt that a third outpost signed, as for a retired outpost's payment, must name that signer.
