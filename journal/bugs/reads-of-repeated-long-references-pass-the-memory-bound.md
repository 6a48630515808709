# Reads of repeated long references took a replica to twice its memory

A model wrote this. **Found by** a tester, a model: 32 statements took a replica with 512 MiB to over 900.

**Cause.** A record that repeats the last takes 4 bits, so a page of 4 KiB decoded to 3 MB. Each reader kept 64 pages, and a search copied the matches of 64 before it used the first four.

**Fix.** Records share a text that repeats. That alone would not help texts that differ in a number, so a reader's cache is bounded at 2 MiB, beside each source's latest page. A search reads no page once those before it have filled its answer, and its matches share their copies.

**Tests.** `detaillog.TestAReaderKeepsFewBytesOfPagesWhoseLongTextsRepeat` and `detailing.TestASearchEndsAtTheFirstPageOfTheLogThatFillsIt`.

**Cost.** Decoding compares each text with the last. A search's answer still ends only between pages of the log, so it can have 4,096 entries from one.
