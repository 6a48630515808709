# A pay date's time of day was dropped

**Found by** a tester, a model, who saw it once: a row for today at `21h50` was paid before that hour.

**Cause.** Only a time as in RFC 3339 was compared with the clock. Any other, such as `9:50 PM` or `2027/03/10 21:50`, was cut out so that the day could be read, and so was its zone. Signs were dropped too, so `> 2027-03-10` was that day, and `March 2027 +5` was 5 March.

**Fix.** The time is read with its offset or zone, and must have come. With neither it is in UTC, as everywhere else. A second time, or a sign that does more than part words and numbers, makes the date unreadable.

Refusing every such time on today's date would have been shorter. But exports often write a plain day as `2027/03/10 0:00`, and that must pay on the day.

**Test.** 21 cases of `sheet.TestNoPartOfAPayDateIsDropped` failed without the fix.

**Cost.** A past date with such a sign, or with a range of hours, needs rewriting or `--ignore-column`.
