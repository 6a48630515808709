# A tail of many openings was slow to restore

**Found by** a tester, a model, which saw it once. Another model repeated it on real processes.

**How it showed.** A leader whose followers were paused took batches of openings with automatic numbers, and the outpost was restored from its disk. With 140,000 openings it served again after about 40 s.

**Cause.** Two costs grew with the square of the openings. `TailState.NoteNumbered` copied its list for each opening, and `tailPlace.next` searched that list for each.
In a profile of the ledger alone, the copying and its garbage took about 24 s and the search 6 s, of 34.

**Fix.** The list is appended to, which is safe because a snapshot's copy sees only its own length. `tailPlace` keeps the list as a set. No entry, digest or snapshot changes.

**Test.** `recovery.TestAnOpeningOfATailCopiesNoEarlierOnes` showed the copying before the fix. The search has no test of its own, since it shows only as time.

Restores on real processes, run alternately on a shared machine, from the command until the outpost served. `meridian verify` passed after each.

| Program | Seconds, with 140,000 openings made again |
|---|---|
| Before | 40.3 and 38.6. In a third run only 100,000 had reached the disk, which took 23.8 |
| After | 7.7, 7.8 and 4.4 |

**Cost.** The set takes a few bytes for each opening, and is built at each step of the restore.
