# An unnamed bank's successor got its answers

A model found this as a tester of [the new rule for banks](../bank-is-its-name.md), on real processes, and fixed it. A bank took over an unnamed bank's accounts in a merger, or took one of its two ranges. Its payment under a key that the unnamed bank had used was `accepted`, and paid nothing.

**Cause.** The charter knew that this was a handover. The stream only showed a name in place of an unnamed bank, as it does for a naming, and keys go by the stream.

**Fix.** What a bank takes from an unnamed one is assigned twice, which nothing else does, and that counts as a handover. Nor is an account that has been no bank's in between taken for a naming.
A mark in the state would not have outlasted a restore. My first version gave the accounts to no bank first, but 46dfa334 sorts assignments with one stamp in no certain order when it works out positions. This release now sorts them by number too, though I could not make them swap.

**Cost.** One more entry for each range of such a bank.

**Limit.** Format 7 wrote a merger just as a renaming, so the keys from before such a merger still replay.

**Test.** `service.TestTakingAccountsFromAnUnnamedBankIsAHandover`.
