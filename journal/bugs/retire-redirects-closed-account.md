# A retirement gave the heir a closed account's money

A tester, a model, closed one account into a second at the same outpost, and that one into an account at Mars. When the outpost retired, the first one's dated and held money went to the heir.

**Cause.** The wind-up closed an account again into the heir whenever it forwarded to the leaver itself, without looking further.

**Fix.** From format 6 it follows the closings until they leave the outpost, and uses the heir only if they end at no account that can be paid.

**Test.** `restoring.TestALeaverFollowsTheClosingsThatItsHoldersMade`, which fails without the fix. Only a wind-up does more work.
