# Hidden dated payments emptied the list of incoming ones

**Found by** a tester, a model, on real processes. Behind 50 dated payments, an ordinary incoming payment was not listed, and that list has no next page.

**Cause.** Unreleased payments counted against the limit, and were removed from the page afterwards.

**Fix.** Only the rows that are shown count. `unreleased_left_out` still counts the others.

**Test.** `service.TestHiddenDatedPaymentsTakeNoRoomAmongTheIncoming`. The tester's script holds.

**Cost.** The read passes over all the account's pending dated payments that come first.
