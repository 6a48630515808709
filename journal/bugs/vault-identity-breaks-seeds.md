# One seed gave two runs

**Found** by `sim.TestSameSeedSameRun`, which failed about one time in twenty. A model traced it. It was never released.

**Cause.** The log now names [the deciding vault](../one-decider.md) by the random text in its marker. That changed a snapshot's checksum, whose digits changed a later command's length by a byte, which moved the moment at which a log file was prepared.

**Wrong guesses.** The order of a map, and the capacity of a pooled buffer. Comparing the two runs' logs showed the cause at once.

**Fix.** The simulator numbers its stores. Three seeds now give the same log twice, byte for byte.

**Cost.** None.
