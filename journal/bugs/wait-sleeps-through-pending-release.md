# Away from the payee's home, a feed missed the release of a pending payment

**Found by** a tester, a model, on real processes. While Mars was dark, one account at Luna paid another, dated three minutes ahead. At Earth a poll had the payment at its release. A feed that had been waiting got nothing until the payment was final.

**Cause.** A feed finds the credits that it has passed over in the calendar, which has another outpost's payments only once they are final. But a payment within the payee's home is released while it is pending.

**Fix.** The cursor has the range of such payments that the feed has passed over, and their first release time. The call wakes then, and reads the account's entries in that range.
Reading all pending entries for each page would have needed no new cursor, but a busy account has millions in a conjunction.

**Test.** `query.TestAFeedAwayFromHomeGivesAPendingCreditAtItsRelease` failed before. It also has a feed that starts after the payment, and an outpost whose calendar is empty. In the tester's script the wait now ends 0.1 s after the poll.

**Cost.** That range is read twice at each such release. The fifth release can't read the cursor, so the fix begins with format 6.
At first one part of the cursor came in any format, and `cli.TestRollingUpgradeUnderLoadWithMarsDark` showed that the fourth release refused it.
