# A paused pool of connections used up its token's room for pages

**Found by** a tester, a model, on real processes, while trying [an earlier fix](paused-reader-freezes-waits.md), which caused it. A process with 400 feeds on 8 connections was paused. Another with the same token got `overloaded` for every statement and feed page.

**Cause.** Each connection could have 16 or more stuck reads, and each of those kept its page.

**Fix.** Stuck reads are counted for the token. Once it has 16, or a holder's 2, each of its connections runs one woken read at a time. Running reads count too, or 16 could begin on a connection before the first was seen to be stuck.

**Test.** `service.TestAPoolThatIsNotReadKeepsFewSlots` fails without the fix. The tester's script holds with 8 and 32 connections, as does the earlier bug's.

**Cost.** Meanwhile that token's healthy connections also run their woken reads one at a time, and one unread stream holds up the others on its connection.
Each paused connection still keeps a page. So a far larger pool, or far larger pages, can fill the token's share until the connections are closed after 30 s. That was not tried.
