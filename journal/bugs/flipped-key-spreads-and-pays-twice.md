# A flipped bit in a recent key spread with a snapshot, and a retry paid twice

**Found** by a tester (a model), who flipped one bit of a key in the leader's memory. The next snapshot had it under a good checksum. A replica with a
new disk copied that, the two outvoted the one that was right, and the retry was paid again.

**Cause.** The digest takes a key in once, as it is put. Nothing checked it between then and the flush.

**Fix.** A memtable sums a hash of each key and record as they are put, and the flush sums what it has encoded. If they differ the store fails as damaged, before any
checkpoint lists the table, and the replica rebuilds. Two more things were written from memory unchecked, and could lose keys just as well: the bounds of a table's sections, which every flush
writes again and merges go by, and the seed of the filters. Both are checked now. [Names and tokens](n36-damage-in-memory.md) had the same fault.

**Tests.** `TestDamageInMemoryReachesNoCheckpoint` (ten flips) and `TestAMergeTakesNoSectionThatChangedInMemory`. All failed before.

**Cost.** Three multiplications for each key as it is put, and three as it is written ([timings](costs.md)). No format changes.
