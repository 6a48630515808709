# A move ended the contact plan early, so another outpost promised no gap

**Found by** a tester, a model, on real processes. It came with [the fix that drops a moved outpost's contacts](move-keeps-old-sites-favor.md). Earth's payments waited through a gap of Ceres, despite the favor.

**Cause.** A plan's period ended with its last contact, and that had been the moved outpost's.

**Fix.** A plan with a favor keeps its period, and its encoding says by how much that outlasts the contacts. The fifth release can't read that, so a move drops contacts only once every outpost reads format 6.

**Test.** `contacts.TestAPlanWithoutItsLastContactKeepsTheOthersGaps` failed before.

**Cost.** A move in the middle of an upgrade keeps the old site's contacts, as in the fifth release.
