# Accounts with eight-digit numbers took a replica past 512 MiB

**Found by** a tester, which was a model. 60,000 accounts with numbers spread over the allowed range had a live heap of 207 MiB at rest, against 25, and peaked at 633 MiB.

**Cause.** Every table of accounts had a directory as long as each outpost's highest number, and 256 bytes for each account that was alone in its page. A replica has half a dozen such tables.

**Fix.** A table's arrays have a budget of 2 MiB and 16 bytes for each account, and a hash table takes the accounts that don't fit. The lists of pages in the two sets of rows that sum a step have 4 MiB each,
however many outposts there are. Dense numbers stay within both, so their path is as it was. Neither the order of rows nor that of a table is in a digest.

The script now gives 74 MiB at rest, and peaks of 441 to 448. What is left over dense numbers is fixed, and mostly the spare rows, which 600,000 dense accounts use too.

**Tests.** `table.TestMemoryFollowsTheAccountsAndNotTheirNumbers` and `history.TestHighNumbersAtManyOutpostsTakeLittleMemory`.

**Cost.** A sparse account is found by a hash. Accounts whose highest numbers at all outposts add up to over 67 million are partly summed without the assembly loop, even if they are dense.
