# A holder's or a bank's large request is refused while memory is short

**Ended at the default memory,** where [callers have room of their own](../net-http.md#memory). With `memory` set it is open, and now for every role, since no request takes memory back from waiting reads.
The rest of this page is from before that.

A model listed it while it read the manual against the promises. It has the cause of [K36](K36.md), whose fix ended it outside large catch-ups.

**What is left.** While waiting reads have borrowed all spare memory, such a request of over 2 MiB gets `overloaded`, although the stated limit is 16 MiB. Nothing is paid, and smaller batches still are.

**Attempt.** We let holders and banks take lent memory back, as gateways may (`mayClaim`). In fake time, one holder's batch of 16 MiB was then paid, and ended 3,489 of 7,044 other holders' waiting reads.
Any customer could repeat that at will, which is worse, so it was not kept. [Keeping room free](K36.md#what-is-left) had already failed.

**Test.** `admission.TestKnownIssueWithAMemorySettingALargeRequestIsRefusedWhileMemoryIsShort`.
