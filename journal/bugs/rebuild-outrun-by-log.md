# A rebuild that outlasted 400,000 log entries started again from nothing

**Found by** a tester, which was a model. Under load a learner fetched the same 420 MiB three times, and never voted.

**Cause.** The leader kept at most 400,000 entries for it, however small. The learner installed the outdated snapshot, which emptied the folder that a fetch compares its chunks with.

**Fix.** A snapshot that the leader's log no longer follows on from is not installed. Its files stay, and the next fetch copies only the chunks that differ. The bound on entries now follows the bound on bytes, at 512 bytes each:
4 million for a peer that is up, and 524,288 otherwise.

Skipping whole files by name, size and checksum was rejected, since records that end in their own checksum give equal sums for other contents. So a later round still reads everything, at up to 400 MiB/s.

**Test.** `TestOutrunRebuildKeepsWhatItHasCopied`. **Cost.** While a peer catches up, the leader's index of its log can take 160 MB, where it took 16.

## Only the leader kept the log, and only while it heard the peer

A model reported that an empty replica was still sent over twice its 424 MiB, at 24 Mbit/s under thousands of small commands a second. With no other fault that did not repeat: four runs of up to 3,500 commands a second, one of them at 12 Mbit/s, sent 1.13 to 1.2 times the state, the log included. So what follows may not be what that model saw.

**Cause, from the code.** The larger bound applied only at the leader, and only if it had heard the peer in the last 600 ms. After a change of leader, or one late heartbeat as a snapshot was saved, the log reached back 524,288 entries. The replica then fetched again, and a new leader's key tables can differ throughout from the old one's.

**Fix.** Every replica uses the larger bound, for a peer that is up or that needed a snapshot in the last 30 s.

**Test.** `TestTheLogIsKeptForARebuildThroughOrdinaryFaults` fails in both cases without the fix.

**Cost.** While a peer catches up, followers too can keep 2 GiB of log and its index. A rebuild that outlasts 2 GiB or 4 million entries still needs a second round, and so does one whose source stops.
