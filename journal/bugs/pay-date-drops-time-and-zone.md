# A pay date's time and zone counted only in ISO form

**Found by** a tester (a model), on real processes at 97f4dd51. e175e0c4 has it too.

**What failed.** The pay date `2027-01-09 23:00 PST` was paid 12 hours early.

**Cause.** Outside ISO form, the time of day and the zone were dropped before the date was judged. An earlier tester's `21h50` had the same cause.

**Fix.** From 3db711b7, the time counts with its offset or zone, and in UTC if it has none.

**Test.** `sheet.TestNoPartOfAPayDateIsDropped`.

**Cost.** A sheet that is dated later today stops until that time has come.
