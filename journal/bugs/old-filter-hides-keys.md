# A misplaced line of an old table's filter hid keys until the table was rewritten

**Found by** the model that made [the fix for misplaced records](n20-j27-scrub.md), which listed it as what was left.

**How it showed.** In a test, one line of a filter was copied over another in a table from before format 4. Both pass their checksums. Look-ups then missed keys, so a retry would have paid twice.

**Cause.** Look-ups believed a record that nothing could check.

**Fix.** The filter of such a table is never read. The planes that memory holds are worked out from the section's pages, which are checked against their listings. Where memory has too few, a look-up goes on to the page.

**What was considered.** Rewriting every old table before serving keeps an upgraded replica out for as long as it takes to copy all its keys, and needs room that the disk may lack. It is also not allowed while a replica of the last release may be sent the files.
Checking each filter once, as it is opened, misses damage that comes later.

**Test.** `keys.TestALineInAnothersPlaceHidesNoKeyOfAnOldTable` failed before, with the filters on disk and in memory. The other tests of the package now write new tables, so that they still read filters, and the model's test mixes both.

**Cost.** Only until a table is rewritten. With 30 million random keys, all in old tables, `BenchmarkApply` took 1.05 microseconds a key in its last tenth, against 0.70 with new ones (one run each, on a busy host).
After a start, the sections that are probed are read whole once.
