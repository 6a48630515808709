# Two comments in the schema were wrong

A model found both when it compared the manual's pages with each other. The list of alarms lacked `vault`. And `spendable_by` was said to be usually within a minute, where [the manual](../../docs/waiting.md) says under two.

The comments are corrected, with the reference and the clients that are generated from them. No behaviour changed, so there is no test.
