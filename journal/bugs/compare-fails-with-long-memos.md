# `backup compare` listed nothing if the lost payments had long memos

**Found by** a model that checked a record of clients' requests, on real processes. It came with [an earlier fix](compare-calls-paid-payment-missing.md).

**How it showed.** With 600 lost payments whose memos had 80 characters, the command ended with `too_large`.

**Cause.** It put 500 keys in one look-up, each with its payment, and such a call's body is limited to 64 KiB.

**Fix.** It sends as many as fit with the longest memos. Sheets already did, and the limit is now the API's, for both.

**Test.** `cli.TestCompareListsLostPaymentsWithTheLongestMemos` failed before. The tester's script holds.

**Cost.** Six times as many look-ups.
