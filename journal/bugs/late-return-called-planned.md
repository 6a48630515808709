# A holder was told that an overdue outpost was out of contact as planned

**Found by** a model that tested the console as a holder.

**How it showed.** At 17:07 the page said "until 16:08 UTC, as planned".

**Cause and fix.** See [overrun-conjunction-looks-planned.md](overrun-conjunction-looks-planned.md). The time that a holder is given is now when news
is due, and the page says when the silence holds up money between other outposts too.

**Test.** `console.TestAConjunctionExcusesOnlyItsOwnTime`.
