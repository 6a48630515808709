# With a link cut one way, the page said that nothing could become final

**Found by** a model that tested the console as staff.

**How it showed.** Only mars>earth was cut, and Mars's news came by Ceres, nine minutes later. The page called Mars dark while payments became final.
Around planned passes it said "Keeping up" beside a backlog, hid a blackout that began in a gap, and asked for attention at every good pass.

**Cause.** Dark meant only that the newest announcement was old, although newer ones kept coming. The rest were cases that the page's rules for links
left out.

**Fix.** The links note when each outpost's status last changed, and news that is old and keeps coming is "late". The first status that a process
hears doesn't count as new, since a relay may have kept it for weeks. A link from here to a dark outpost is dark, a backlog in a gap has its time, the
emulator's cuts are always listed, and a gap or a planned catch-up is grey and is not counted in the title.

**Tests.** `console.TestNewsByADetourIsLateAndNotDark` and `TestAGapIsNoTroubleAndHidesNone`.

**Cost.** Between the cut and the first news by the detour the outpost can show as dark, and finality does wait then.
