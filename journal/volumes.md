# Volumes

A model wrote this. It is part of R28.

## The problem

A statement read one page of every segment's table. Ten years at the harder size have 9,500 segments, so a dormant account's statement came to 2 s, by a trial that models made outside the repo.
Every run of 262,144 entries also had 40 bytes in memory and about 15 in each snapshot's manifest: 24 MB and 9 MB at ten years. A start opened and read every segment.

## Options

| Option | Outcome |
|---|---|
| Each account's first and last position, in its row | Not built. The rows have no byte to spare, and an account with two entries ten years apart gains nothing |
| One table of first and last segments for each stream, rewritten with each segment | Not built. It has the same gap, and rewrites every account for each segment |
| Coarser tables that each replica derives for itself | Not built. A rebuilt replica would have to read every segment's table before its statements were quick |
| Coarser tables at the end of every 64th segment | Not built. It changes the bytes of segments, which the previous release must write alike, and does nothing for old data |
| Coarser tables in files of their own, which are in the snapshot | Chosen. They are fetched, mended, scrubbed and left cold as segments are, and old data gets them in the background |

A fan of 64, as runs and segments have, leaves 32 tables to read at each level on average. With 8 it is 3.5, for a seventh more of the segments' tables at most. That choice was calculated, and not measured.

The runs of a volume's segments move into it. The last 64 segments keep theirs in memory, because links order a backlog by stamps that are estimated without I/O, and a segment spans days.

A volume is written 32,768 accounts at a time, since sealing shares its loop.
