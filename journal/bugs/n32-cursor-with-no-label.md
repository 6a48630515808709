# A cursor from before format 3 was trusted for any account

The manual admitted it, and a tester, a model, showed it. A cursor of the first two releases that was given to another account's feed, or to another network's, skipped entries without a word.

**Cause.** Such a cursor is only counts of entries. Two accounts' feeds that have caught up at the same moment have the same bytes, so no rule can accept it for one and refuse it for the other.

**Fix.** It is refused once no replica can be of those releases. At first all were accepted, since refusing would make each owner find the place again by hand. The error now gives the same place with the asked account's label, so a caller
who is sure loses nothing, and nobody skips without having said so.

The first attempt refused a new outpost's own cursors, which had no label until its first command. They now have one. The second labelled every cursor, and replicas of the second release then refused them in the middle of an upgrade.

**Test.** `service`'s test of cursors that belong elsewhere refuses a feed's and a statement's, and goes on from the cursors that the errors give.

**Cost.** A follower that goes from the second release straight to this one stops once, until its cursor is replaced. One that has read a page from the third release has a label already.
`cli.TestUpgradeKeepsCursorsGood` required no refusal at all, and now requires that one, and that no row is missed or repeated.
