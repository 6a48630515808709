# The scrub read the page cache on macOS, and never checked the files beside `data/`

**Found by** the models that wrote the scrub, who listed both as limits. Neither had been shown on a running system.

**How it would show.** Damage lies unseen until a power cut, and then stops several replicas at once.

**Cause.** Where `O_DIRECT` was refused, the scrub read as any reader does. `genesis`, the secrets, the network file and the certificates were left
out because no peer can repair them, and `owner` because a start was thought to do without it.

**Fix.** Where it can't pass the cache by, the scrub evicts the bytes before it reads them: with `posix_fadvise` on Linux, and on macOS by invalidating a shared
mapping, which is how Chromium's tests empty that cache. Once a minute a replica reads the other files from the disk, and loads them as a start would. It mends one copy of `owner` from the other.
For the rest it carries on from memory, and is named as sick with "it could not start again". That also shows a bad edit, or a file that root has made unreadable, before the next restart does.

**Tests.** `TestCachedBytesAreReadFromTheDevice/after_eviction` counts the blocks that come from the device, and sees none without the eviction.
`TestScrubFindsWhatWouldStopTheNextStart` and `TestScrubMendsTheMark` cover the files. **The macOS code is compiled and vetted, and has not been run**, like the rest of that build.

**A record in another's place.** A whole page of keys, or a line of a filter, that took the place of another of its size left the file's CRC-32C as it was, and hid keys from look-ups, so that a retry paid twice.
From format 4 on, a new table mixes each record's place into its checksum. Look-ups and the scrub then both find it. `keys.TestARecordInAnothersPlaceIsDamage` fails without that.
A second checksum in the snapshot was considered. Earlier releases couldn't read it, and it would not have stopped the wrong answer before the scrub came by.

**Tables that earlier formats wrote** kept that fault, and those of time-ordered keys are never merged. Look-ups and merges now check that a page begins with the key that it is listed under, in any table.
Once the format is 4, each old table is rewritten, one at a time while no other merge runs, which gives it the new checksums. Its filter [is not read meanwhile](old-filter-hides-keys.md).
`keys.TestARecordInAnothersPlaceInAnOldTableHidesNoKeyForGood` failed before, for both kinds of record.
It replaces a test that gave the scrub two made-up records: the scrub still can't see this in an old table, but none stays. The cost is one more write of every old key, at the pace of merges: four for each new key.

The scrub misses a whole set of past balances in another's place, which a read does find. None of this is likely: a disk misdirects sectors, these records aren't aligned to sectors, and any record that is cut fails the present sum.

**Cost.** On such systems the scrub evicts up to 2.5 MiB a second, which may be read again. Each replica reads `genesis` once a minute: about 2 MB for 60,000 accounts.
