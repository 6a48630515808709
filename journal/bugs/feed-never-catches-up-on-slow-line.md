# A feed on a slow line never gave another credit, and said nothing

**Found by** a tester, a model, on real processes. A till had 12,000 sales to read at 512 kbit/s. After 90 s it had printed none, and the line had carried 5.7 MB.

**Cause.** A page of 10,000 rows took longer than the call's deadline, and the client asked for the same page for ever. The history's feed had the same loop.

**Fix.** After any call that is not settled, a feed asks for a quarter as many rows. It doubles them again with each page that comes.

**First attempt.** Pages grew again only if they came in a quarter of the deadline. A second tester found that a feed with the Moon's round trip then stayed at one row a page after an outage
(`feed-stays-at-one-row-on-far-line`). `client.TestAFeedsPagesGrowAgainOnALineWithALongRoundTrip` failed on that.

**Weighed.** A longer deadline would also lengthen the wait on a connection that has died silently.

**Test.** `client.TestAFeedGetsThroughALineTooSlowForAWholePage` failed before. Both scripts hold.

**Cost.** After an outage, up to 11 small pages. On a line that stays too slow, about one call in three runs out of time. A reading that doesn't follow still ends with an error if a page takes over 10 s, unless it is given more time.
