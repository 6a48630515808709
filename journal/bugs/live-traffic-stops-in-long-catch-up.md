# Live payments stopped showing in a long catch-up

**Found by** a tester (a model). With 400 payments a second to 9,000 accounts of the outpost that was behind, that outpost showed
nothing new from minute 27 of a clean catch-up until the backlog was nearly over.

**Cause.** Live entries behind the gap are parked as early pieces, each with a list of its local payees in memory. A stream's lists
could have 524,288 items, and beyond that every new piece was dropped. The cap of 16,384 pieces did the same after 46 hours at the peak.

**Fix.** From format 4 a piece's list is a record after the piece in its file, so the lists have no cap. The cap on early pieces is
now that of parked blocks, 131,072, which is 15 days of the whole network's peak. Which pieces are dropped is replicated state, so
the ledger lifts the caps with the first step in format 4. The store's manifest has version 4 while any list is on disk.

Dropping the lists beyond the cap would have been shorter, but a quiet account's statement would then decode every early piece.

**Test.** `TestLivePiecesAreKeptHoweverManyPayeesTheyHave` in `storage/streamstore`, which failed at block 129 with the caps in place.
The store's property test now lifts the caps in half of its openings.

**Cost.** A search of an account's incoming entries reads one small record for each early piece, where it looked in memory. The list is
written with the piece, in the same call. At the new cap a stream's pieces take 10 MB of memory. See [costs.md](costs.md).
