# The index of keys leaves memory

A model wrote this. It is part of R28.

## The problem

Each section of 65,536 keys had about 290 bytes in memory for good, and a start read every table's list of them. An outpost has 20 billion keys after ten years at the harder size.
That is 305,000 sections in 2,400 tables, each with an open descriptor. Every flush sorted all the sections again.

## Options

| Option | Outcome |
|---|---|
| Sections four times as large | [Tried earlier](bugs/key-index-outgrows-its-share.md). It only puts the day off |
| Keep only each table's span, and load a table's whole list on demand | Not built. A merged table of random keys lists 131,000 sections in 7 MB, and every look-up reaches it |
| A tree of pages in each table, with a cache | Not built. It changes the tables' bytes, and puts a cache's lock into every look-up |
| Chapters of 64 sections, whose covers are in the manifest | Chosen. No table changes, and a look-up in memory runs the code that it ran before |

A cover stands in the index as one wide section with no filter. The planner that gives filters their memory also loads the chapters that are probed, and drops the others.
What is left grows by 400 bytes for four million keys, which is 2 MB at ten years.

## A wrong guess

A loaded chapter first gave each of its sections enough heat to keep it. One retry of an old key would then have read 64 filters, or 7.6 MB. A chapter now has a heat of its own.
