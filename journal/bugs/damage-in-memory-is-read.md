# A read can show damage to memory

**A limit of the fault model.** Models found it by reading, as they fixed the [spreading of such damage](n36-damage-in-memory.md). It takes a bit that flips in one replica's memory, and was not shown on real processes.

**Cause.** A digest takes a key's record, an entry or a token in once, as it is stored. A later read of the copy in memory checks nothing. Balances and names have checks of their own, which every read tests.

| What changes | What a caller can see | Test |
|---|---|---|
| A recent key's record | A look-up by key gives another entry, or none | `keys.TestLimitALookUpGivesARecordThatChangedInMemory` |
| An entry of a stream's last block, or of a cached one | Any read gives the changed entry | `streamstore.TestLimitAReadGivesAnEntryThatChangedInMemory` |
| A token's record | The replica takes a revoked token, or refuses a good one | `tokens.TestLimitATokenThatChangedInMemoryIsBelieved` |

**Fix.** None was coded. Each needs a check on the path of every payment: a field in each key's row, a hash of a block at each read of it, or the checksum of a whole bucket of tokens at each call.
A check would also only shorten the time at risk, since a bit can flip after it. ECC memory removes the cause.
