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

**Still open** is the same for tables that earlier formats wrote, until a merge rewrites them, and the scrub of a whole set of past balances, which a read does find. Neither is likely: a disk misdirects sectors,
these records aren't aligned to sectors, and any record that is cut fails the present sum. `TestKnownIssueScrubMissesAPageOfKeysInAnothersPlace` passes while it shows.

**Cost.** On such systems the scrub evicts up to 2.5 MiB a second, which may be read again. Each replica reads `genesis` once a minute: about 2 MB for 60,000 accounts.
