Still open.

# A cursor from before format 3 is trusted for any account

The manual admits it. A cursor of the first two releases that is given to another account's feed, or to another network's, skips entries without a word.

**Why it can't be checked.** Such a cursor is only counts of entries. Two accounts' feeds that have caught up at the same moment have the same bytes, so no rule can accept it for one and refuse it for the other.

The choice is to accept all such cursors or none. Refusing them would stop every correct follower at the upgrade from the second release, and make its owner find the place again by hand, which is
how credits get missed or counted twice. Accepting them harms only a caller who mixes cursors up, and only once, since the first page that it gets has a label. So they are accepted.
