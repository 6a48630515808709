# A key that the sixth release had ended stayed in a keys file

**Found** by a tester (a model). Earth ran `keys rotate --now` before its upgrade. A shop's file kept `earth/0`, so the stolen disk's receipts were verified.

**Cause.** Only a listed key's card could end another. The sixth release's card has no warrant, so it was not listed.

**Fix.** The keys file has `oldest`, the first generation of an outpost that may sign, wherever no card says so. Merging keeps the greater, and drops the keys below it. It also mends [a second bug](disk-from-before-an-old-rotation-signs-for-later-dates.md).
Leaving the key out of new files would not have done, since a file that has it already would keep it.

**Test.** `receipt.TestAKeyEndsThoughNoLaterKeyIsListed`.

**Cost.** `oldest` is not signed, like `retired`. A false source can end a true key in your file, but can't make a false one pass.
