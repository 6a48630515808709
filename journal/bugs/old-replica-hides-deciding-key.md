# A run paid a row again at a restored outpost of the fifth release

**Found by** a tester, a model, that tried to break [the search for a row's key](key-beyond-a-wide-hole.md) on real processes.

**How it showed.** The command was new, and the replicas ran the fifth release. A row was refused, a restore forgot that, and the row's next key was sent by hand with another memo. The run paid the row again.

**Cause.** The search had replaced a look-ahead of 8 keys. An old replica ignores `run_keys`, and its empty `deciding_key` reads as "no such key".

**Fix.** A run looks 8 keys ahead again at a restored outpost, unless its status says that all its replicas read format 6. It still asks for the deciding key too.

**Tests.** `payrun.TestAKeySentByHandIsFoundAtTheFifthRelease` failed without the fix.

**Cost.** Eight more look-ups for each unpaid row at such an outpost, and none elsewhere.

**What is left.** An old replica still hides a key beyond more than 8 unused ones, as `payrun.TestKnownIssueTheFifthReleaseHidesAKeyBeyondAWideHole` shows. Its look-up takes only whole keys, and a chain has 2^32.
Refusing to run there would close that, and was not tried. It would stop every sheet at an outpost that was ever restored, until its last replica is upgraded.

**Since then.** The fifth release no longer runs beside this one, so the look-ahead and both tests are deleted. Commit 09e19816 has them.
