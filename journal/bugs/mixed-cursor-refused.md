# In a rolling upgrade, old replicas refused a new one's cursor

**Found by** a tester, a model, on real processes. An outpost of the fifth release retired with a dated payment waiting. One upgraded replica served a page of a feed, and the others then answered `malformed` to its cursor.

**Cause.** A cursor that has dealt with more releases than the outpost shows is lowered, and remembers what it gave in a new part. That was done in any format.

**Fix.** Before format 6 such a cursor is not lowered, as in the fifth release.

**Test.** `query.TestACursorThatIsAheadStaysReadableByTheFifthRelease` failed before. The tester's script holds.

**Cost.** Until an outpost's last replica is upgraded, its new replicas share [the old ones' fault](feed-gives-unreleased-after-restore.md) after a restore of every outpost.
