# Details go only to the payee's outpost

A model wrote this entry. It covers the ledger's side: [the formats](../docs/formats/details.md) have the result.

## The problem

A bank puts a UETR and an invoice number on every payment. They had no place but the memo, which every outpost needs before anything is final.
Trials that models made outside the repository gave these figures for Mars's catch-up.

| References | Bytes a payment on the link | Final, in hours | Mars has its details |
|---|---|---|---|
| None | 4.2 | 2.6 | |
| In the memo | 28 to 35 | 15 to 18 | The same |
| In the entry, only between outposts | 10 to 13 | 5.8 to 6.9 | The same |
| Only to the payee's home | 4.2, and then 1.5 to 2.0 | 2.6 to 2.8 | 3.4 to 3.7 |

The last row allows about 30 bytes a record. Two more designs were rejected on paper. Memos that trail their entries need a second hash rule and a second cut in every restore. A UETR can't be derived from the id, since banks bring their own.

**The times below are rough.** They come from `go test -bench` on four cores of a machine with a load of about 50, and not from a quiet box. The sizes are exact.

## The coding

The block codec's memos need a whole block, and zstd needs kilobytes of text. A live parcel has a record or two, and a page must know after each record whether it is full.
So records have a coder of their own, which pages and parcels share. It borrows the memos' templates, and adds a list of words.

| A UETR, a check, a gap of 15 and a random invoice number of 7 digits | Bytes in a page | In a parcel of 64 KiB | To code, ns | To decode a page, µs |
|---|---|---|---|---|
| No text | 21.9 | 21.9 | 160 | 19 |
| Two words and a number on half | 25.0 | 23.9 | 375 | 34 |
| Eight words, drawn from 15, on all | 33.0 | 32.8 | 1,340 | 70 |

`TestBanksReferencesTakeUnderThirtyBytes` and `BenchmarkRecords` give them. The first row's floor is 20.8: 15.25 for the UETR, 2.9 for the number, 0.7 for the gap and 2 for the check.
Text in words that never repeat takes about 5.3 bits a letter, and other scripts take their UTF-8. No real bank's texts were tried.

The check has only the payee and the amount. The stamp would have been stronger, but a restore gives a tail's entries new stamps, and the home would then have had to read each entry to make a parcel.

## Where records are coded

The first version coded each record on the apply loop, and coded parcels in the step's job on copies of the open pages (a9f630aa).
With texts of eight words that alone allows 750,000 payments a second, before the payment's own work.
Now the apply loop only hashes a record and queues it. Another loop codes the queue in order, and a reader that finds records waiting codes them first, so every replica still writes the same pages.
That also removed the copies. The coder is one thread, so such texts still bound an outpost to about 750,000 a second.
A capture that copies its hold's details was such a reader, on the apply loop, until [the review](#the-review).

A lock for each queued record then showed in the profile of `bench capacity --references`. An atomic instruction waits for earlier stores, and a batch's rows are written so that those overlap.
Queueing once for each command took the details' share of the apply loop from about 175 ns a payment to 115.

With one replica and its load on the same four cores, that bench took 526,000 to 634,000 payments a second with references, and 787,000 to 1,010,000 without. All four cores were busy.
Of the replica's CPU, the coder took 10%, and the index for searches 15%. The history, with its details, took 28.4 bytes a payment in place of 5.3.

## The index

`bank_keys` finds a page by binary search, which needs one rising key for the whole file. Here pages of many sources are mixed, and parcels come in any order.

| Option | Why not |
|---|---|
| A file for each source | Ended incarnations and 64 slots leave many small files that never become cold |
| A list of pages in memory | 24 bytes a page is 29 GB after 160 billion payments |
| The key store | 29 bytes a record, on the payment's path |
| One tree for a source, in order of arrival | In a catch-up, old and live parcels take turns, so every node spans the whole backlog and a look-up reads them all |
| **Up to four such trees, each parcel on the one that ends closest below it** | Chosen. It never refuses a parcel, and disorder costs only time |

## The flag was not free

The flag is an extra field, and extra fields had been rare. With it on every entry, `BenchmarkCatchUp/arriving -detailed` (10 million entries) showed three slow paths.

| | CPU, ns an entry | A step's median hold on the apply loop, ms |
|---|---|---|
| No flags | 451 to 461 | 0.23 |
| Flags, at first | 655 | 14.8 |
| After the first two changes | 495 to 517 | 0.23 |

1. The apply loop parsed every flagged entry to look for dates in doubt. A run now says which flags it has. That was all of the 14.8 ms, and about 55 ns.
2. The decoder built an 80-byte struct for each flagged entry. It now keeps a byte, unless the entry has more than marks. That was about 100 ns.
3. The ingest job read every entry once more, for holds and for the last one with details. It now reads one run of each stream. The profile put that at 15 ns.

On a link the flag costs nothing in a block that lacks it, at most 8 bytes in one whose entries all have it, and a bit an entry where half do.

## Checks

The simulator's clients give three payments in four details, and follow feeds for them, in four tests: under every fault with full disks and cold files, with restores, with joins and retirements, and with moves.
The first 123 seeds found nothing. That might mean a blind check, so eleven rules were each taken out of the code in turn, against the ledger's own tests.
Five went unnoticed at first. The tests now catch four of them. The fifth was noting entries that come back after a restore, which the range's reach to the last cut makes up for, except in a leaver's wait.
The simulator was given three such faults. A feed that forgets what it owes failed 8 seeds of 8, numbers in place of serials failed 2 of 32, and a range that stops short of the last cut failed none of 8.

Not built: messages between banks. A record needs no amount, so such an entry needs only a kind of its own and a place in `takesDetails`.

## Changes to the design

- **A destination can't know exactly what it awaits after a cut,** without reading its streams backwards. It keeps a bound, which the cut lowers. So a home's range always reaches its last cut, at the cost of an empty parcel for each restore. Otherwise a leaver could wait for ever.
- **A leaver doesn't wait for a destination that has left,** retired or not. That one had its details before its own last entry.
- **A capture copies its hold's details as it is applied.** A pointer to the hold would keep the apply loop from reading the log, but a capture could then be covered while its hold was pending, and a search would miss it. So the log stays local from the oldest hold that may be open.
- **A feed's cursor keeps the numbers that it owes, and not those that are covered.** A prefix would hold live details back for the hours of a backlog. All covered ranges would grow with every lost parcel, even for an account with one credit.
- **A parcel doesn't name its payees,** which would cost about 2 bytes a record. Feeds that are owed details put their accounts on a list, and any parcel wakes those.

## The review

Another model tried to break all this. **Its times are rough too.**

| What broke | Now |
|---|---|
| A capture coded the whole queue on the apply loop. Beside a step's 43,000 records with the longest texts, that took 245 ms (`BenchmarkFindOwn`) | It searches the queue for its one record, and the coder holds the lock for 128 records at a time: 0.46 ms. A second lock keeps the coder from taking the first again and again |
| An apply loop that was 131,072 records ahead waited for the coder to finish them all | It waits for as many as it is ahead, to the next 1,024. This was not timed |
| Late details came before their credit, if that lay in a gap or was dated | A range grows only over what a bank's feed has swept, or over numbers where an account has no credit with details |
| Late details repeated once parcels left more than 64 gaps | A cursor has up to 4,096 ranges. No cursor of bounded size can be exact beyond its bound, unless the outpost keeps the order in which parcels came |
| A feed counted parked blocks as read, and could forget what it owed there after its own outpost's restore. This was found by reading | It counts only held and early entries |
| A relay kept a retired outpost's parcels for ever, if their destination had been restored since. One replica of the relay had been down meanwhile | It drops them |
| A sheet of 10,000 rows with every text at its longest was too large for a call, and was told to run again | Batches are cut by size too, and such an atomic run is refused at once |
| A row of a `given-up` sheet has no text, so its sender's retry with remittance text didn't stop it, as one with a memo had | Such a row matches any remittance text |
| A leaver that waited for details was said to wait for its heir's account | The step names both |

On real processes these held: a blackout with a relay and failovers, restores of the payer and the payee from old backups, a join, two retirements at once, a move, a full disk, replicas and an outpost on the sixth release, that release's pain.001 runs after an upgrade and a restore, four strangers' tokens, and formulas, markup and odd Unicode in exports.

Two invoices of one amount that differ only in their end-to-end ids look like duplicates to a sheet. That was kept: a pain.001 file that is made again may have new ids, and the sixth release stopped it.

The first fix for an account's feed searched between each two credits, which took a page of 1,000 from 2 ms to 50. One search for the page takes it to between 2 and 5.

The simulator had not noticed the two faults of feeds, since it asked only that late details come. It now also refuses those that are not owed, and with the old growth of ranges that fails 1 seed of 8.

**The coder is still one thread.** Only sources could be coded side by side, since a page's end depends on every record before it, and most of an outpost's payments have one source.
Three changes that alter no byte took eight-word texts from 2.0 to 1.26 s of CPU a million, and the benchmarks' texts from 0.57 to 0.46 (medians of three, alternating, at a load above 200).
They were a table for choosing the alphabet, a table of letters, and no second pass over a text whose words are all known. They were not timed one by one. In the profile before them, those three took 10%, 18% and 20%.
