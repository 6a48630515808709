# References, as users see them

A model wrote this. [details](details.md) has the ledger's side.

A pain.001 file's `inv-1041` appeared in neither bank's camt.053, so banks had to put references in memos, which every outpost needs before anything is final.
This entry covers the API, sheets, search and the benchmarks.

## The API

**Details are three plain fields of `Payment`.** Dated payments had needed calls of their own, since the release before them ignored unknown fields. The sixth release refuses them, in binary as in JSON.
A test on its real processes shows that for a payment, a dated one, a hold, a capture and a refund. So the test that kept `Payment` at seven fields went.

**Search is a call of its own.** An old replica ignores an unknown field of a read, and would have answered a search with the whole statement.

The Go client gathers concurrent payments into one request. During an upgrade, one caller's details had that whole request refused. The client now sends the others again by themselves.

A refund doesn't inherit details, although it inherits the memo. Its payment's details may be pending at the first attempt and present at the retry, which would then get `key_reused`.

Late details are opt-in in a feed. A till that counts every row would otherwise count a credit twice.

## Sheets

A row's *text* is its memo, or else its remittance. Reservations, the search for duplicates and the key of an atomic batch all hash that, so they are the same as the sixth release made with `RmtInf` in the memo.
A refusal's fingerprint is compared with both forms. Otherwise the upgrade would count as an edit, and try refused rows again unasked.

| Choice | Why |
|---|---|
| A paid row with another UETR is a replay | Banks' programs draw new ones when a file is made again |
| A paid row with another id or text is a conflict | It is most likely next month's invoice under last month's run |
| Duplicates ignore the id | The sixth release's payments have none, and a renamed run must still meet them |
| A pain.001 file is refused until all outposts are upgraded | Falling back on the memo would show the text to every outpost, and drop the id silently |
| `--ignore-column` can switch the three columns off | A sheet could have had such a heading for private notes |

The old program can't match a payment whose text is in its details, except by key and by reservation. So the changelog says not to go back to it.

## Search

The log of details has pages of 4 KiB, which are the same on every replica. The index reuses the streams' account tables, with a hash of the reference as the account. A run's table covers 256 pages, and a segment's 64 runs.
It is derived state: no snapshot has it, and a page that it doesn't cover is simply read. That made damage, restores and full disks one case.

| Option | Result |
|---|---|
| The key store | 29 bytes a reference, on the payment's path, by a trial that a model made outside the repository |
| Only the segments' tables | About 2.3 bytes a reference, calculated. Each candidate would cost 1 MiB to read, so an invoice number that a thousand payers use would take seconds. Not built |
| Both tables, 28 bits | 11.5 bytes a payment with two references, and 17.5 s of CPU for 13 million |
| **Both tables, 26 bits** | 9.7 bytes, and 14.0 s |
| Both tables, 24 bits | 7.9 bytes, and 12.7 s. About four times the false candidates of 26 bits |

Those CPU times are rough, from a busy machine, and include making up the references. The guess had been that hashing and sorting would cost most. It was `index.Write`, which visits every window of the hash's range for each run.

On a quiet machine, 75 million payments took 1.2 to 1.3 µs each to index, and a look-up 2.2 to 2.5 ms. A month of the busiest outpost is six times that, and was not run.
Whole searches among 8 to 20 million payments took 6 to 12 ms at the median, and 14 to 29 at the 99th percentile.

A period doesn't shorten a search, since the log knows no times, and details can arrive weeks after their payment. Ten years would take about 2 s. A third level of tables, or times in each footer, would mend that.

## The benchmarks

`--references` draws each payment's details from its key, so a seed gives the same payments with them and without. The run keeps only a sum of hashes for each outpost, and then reads every outpost's books to compare. That reading takes longer than the load.
It showed that a sweep searched the log of banks' keys again for every row beyond that log's end, which was 23% of a reading's CPU in a network with no bank.

A full conjunction didn't fit the time that there was, so the backlog, the link and the live load were scaled down together, with four outposts of one replica.

| Scale | `catchup_s` without | With references | `details_s` | |
|---|---|---|---|---|
| 1/100 | 10,895 | 13,064 | 21,142 | One rough run on three cores |
| 1/40 | | 12,277 | 17,983 | The same |
| 1/12 | 9,560, 9,691, 9,677 | 9,801, 9,888 | 14,011, 14,090 | cfb0ff15, on 32 cores |

The first guess was that scaling would leave mission times alone. It doesn't, since announcements, reports and advices don't shrink with the link. So 3.9 hours at a twelfth is probably an upper bound, but it misses the target of 3.7, and the full size has not been run.
At a twelfth the catch-up took 1.025 and 1.020 times as long as without references. The two ran side by side, and the run without ended first, so their acknowledgements (2.1 ms with references, 3.6 without) can't be compared.
A third run with references reached its limit of 170 s while other tenants starved the host.

Commit 6ec0402c is the sixth release with the same references in memos. All three of its runs at a twelfth reached their limit of 185 s, so they give no figure. One rough run at 1/100 took 89,170 s, with 40.9 bytes a payment on the link. That is 6.8 times the catch-up with details at the same scale.

## The slowest uplink

    meridian bench steady --outposts 4 --replicas 1 --batch 40 --speed 200 --duration 30s --link-rate 0.032 --references

These are single rough runs on three cores, of 100 mission minutes each. The cores, and not the link, explain the excess in the last two columns.

| `finality_excess_p99_s` at | 24 kbit/s | 32 | 48 |
|---|---|---|---|
| Without references | 55 | | |
| With references | 2,179 | 136 | 142 |

The manual's 10 kbit/s for fixed traffic is fitted to these runs. Nothing was run with 20 million accounts, whose advices may take more.

## At full size

One run with 470 million payments had taken [177 minutes](where-the-time-goes.md#with-references), against 151 without references. A second run, of 7101746a on separate machines, had no change of leader and took about 154.
**So most of that miss was the first run's hosts, or its five hand-overs.** The link simulation also gives 1.02 times the run without. The second run's profiles and the code still showed three faults.

### Parcels were coded again for each run of parity

A link reads a whole group to name it, again for its data, and again for each run of parity. For entries that is a copy. For parcels it decoded and coded up to 200,000 records, on the one loop that makes every link's shards.

| In the second run | Making parcels, s of each 30 | Bytes on the link to Mars, of its rate |
|---|---|---|
| Mars's leader, minutes 23 to 113 | 16 to 20 | |
| Earth-1's, minutes 116 to 146 | Up to 9 | 87% |
| Minutes 146 to 176 | 13 | 82% |
| Minutes 176 to 206 | 20 | 54% |

| Option | Result |
|---|---|
| Keep the groups of a weave in memory | Up to 24 groups of 5.6 MB, where the budget has no room. Not built |
| Keep made parcels on disk | A second copy of 650 MB, with its own limits and damage. Each record is still coded once. Not built |
| **A parcel's body is the log's own pages** (8f0ffb8c) | 93, 104 and 97 ns a record, in place of 830, 1,121 and 918 (`BenchmarkExcerpt`, rough, in turns on a busy core). By [the table of sizes](details.md#the-coding) a record takes 25.0 bytes in place of 23.9, which is 2 minutes of the link |

Only a range's first and last pages are coded again. The last keeps its keys, so its bytes are the same whether the page was still open or has since grown.
Reserving a full body at the first whole page was a little quicker, but a small live parcel then kept 72 KiB that no queue counted.
In a rough run with 50 million payments, making parcels was no longer among the 45 largest items of the links' and the intake's profile.

### Parcels went first at the destination

They follow the entries on the link. But the inbox gave them first, and they filled the room that groups of entries need. A Mars that is behind its link, as the first run's was, therefore put off finality for details.
A large group of parcels now waits on disk while whole groups of entries do, except one in five minutes (b0e80910). In `TestADestinationThatIsBehindTakesEntriesInBeforeParcels`, 69% of the details had come before the last entries, and now under 25% do.
A Mars that keeps pace gains nothing, and we have no real run of one that doesn't.

### A search used one thread

The benchmark draws invoice numbers from 9 million, so at full size one has about 23 matches at earth-1. Each costs four pages of details and a block to decode, and may cost a model to load, which took 1.8 ms of CPU.
These are rough, from 10 million payments with the numbers cut to 400,000, on 7 cores. The builds ran in turns, and other work disturbed the last four runs of the second row.

| `find_p99_ms` | One thread | Side by side |
|---|---|---|
| Only the entries (2090c764) | 20.5, 21.8, 20.9 | 20.3, 17.3, 20.4 |
| The pages too (1daedd36) | 21.0, 28.1, 23.3 | **11.4, 13.7, 8.2** |

Our guess had been the entries, and a profile then gave two thirds to the pages. That network is too young to load models, so it says little of the full size.

### The run afterwards

This is one verified run of 410c7d0a on such machines. It lacks the pages side by side, and still reserved full bodies. The run of 7101746a was not verified, and its times are read from its log.

| | Target | e9f635b1 | 7101746a | 410c7d0a |
|---|---|---|---|---|
| The catch-up, minutes. Without references it would be about 147 | 1.06 times that | 177 | About 154 | 151.6 |
| `details_s`, minutes | 222 | 264 | About 212 | 214 |
| `credits_s`. It was 1,360 without | As without | 1,466 | | 1,399 |
| Acknowledgements: median; p99, ms. They were 7.7; 40 without | As without | 14.7; 240 | | 6.2; 29 |
| `find_p99_ms` | 50 | 123 | | **60** |
| Largest replica, MiB | 512 | 503 | 499 | 511 |

**The details came no sooner for the cheaper parcels.** We had expected 10 minutes, so the link's idle time had probably cost only extras. What the change saves is two thirds of a core at each sender.
One run of each, on different hosts, can't say how much of the other gains is the code's. The 511 MiB were in the dark phase, and the reserved bodies are our suspect.
