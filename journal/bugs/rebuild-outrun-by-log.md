# A rebuild that outlasted 400,000 log entries started again from nothing

**Found by** a tester, which was a model. Under load a learner fetched the same 420 MiB three times, and never voted.

**Cause.** The leader kept at most 400,000 entries for it, however small. The learner installed the outdated snapshot, which emptied the folder that a fetch compares its chunks with.

**Fix.** A snapshot that the leader's log no longer follows on from is not installed. Its files stay, and the next fetch copies only the chunks that differ. The bound on entries now follows the bound on bytes, at 512 bytes each:
4 million for a peer that is up, and 524,288 otherwise.

Skipping whole files by name, size and checksum was rejected, since records that end in their own checksum give equal sums for other contents. So a later round still reads everything, at up to 400 MiB/s.

**Test.** `TestOutrunRebuildKeepsWhatItHasCopied`. **Cost.** While a peer catches up, the leader's index of its log can take 160 MB, where it took 16.
