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
What is left grows by 3 MiB in ten years.

## Its gain

`go test ./internal/storage/keys -run - -bench Age/timed -benchtime 1x` has the sections and tables of one year and of ten, with 64 keys in a section. The timings are medians of three runs on 32 AMD EPYC cores, with the range in brackets. Before is 2519fddf, and after is 3a49e01d.

| | Before, 1 year | Before, 10 | After, 1 year | After, 10 |
|---|---|---|---|---|
| Heap after a start, MiB | 9.0 | 89.7 | 0.3 | 3.0 |
| Opening the store, ms | 121 (108 to 122) | 457 (397 to 485) | 3.6 (2.3 to 4.1) | 27 (25 to 27) |
| An old key, µs | 6.8 (4.9 to 9.9) | 7.8 (5.1 to 8.5) | 17 (16 to 20) | 32 (32 to 34) |
| The manifest, KiB | 5 | 48 | 31 | 310 |

An old key costs four times as much, since its table may have to be opened and its chapter read. Just after a start, a random key among a year's sections took 240 µs (rough, from one local run), until its chapters were loaded.

## A wrong guess

A loaded chapter first gave each of its sections enough heat to keep it. One retry of an old key would then have read 64 filters, or 7.6 MB. A chapter now has a heat of its own.
