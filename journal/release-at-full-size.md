# The release on separate machines

A model ran these. One machine has neither the disk nor the cores for them. The test bed is [the earlier one](where-the-time-goes.md#the-test-beds-own-limit): a machine of 8 cores for each replica, and the emulator spread over five.

## The questions

1. References cost 20% at full size and 2% at a twelfth of it, on different machines. On the same machines, with profiles of Mars and earth-1, where does that time go?
2. Does the brief's conjunction take 153 minutes when the real leaders of both ends are killed in the catch-up?
3. Does the harder size, with all 1.64 billion payments and the same kills, take 1.10 times its floor with a p99 of 25 ms?
4. After the last changes to parcels and to the search, does the run with references keep to 512 MiB, and a search to 50 ms?

## The runs

Each is one run at 60x, with no vaults. Times are mission time, but those in ms are wall time. The leaders were killed with SIGKILL, and started again 5 wall seconds later.

    meridian bench conjunction --dir admin
    meridian bench conjunction --dir admin --references --payments 470000000
    meridian bench conjunction --dir admin --accounts 20000000 --shares 14,14,14,5,11,14,14,14 --dormant 0.5 --dark-rate 1800000 --rate 2000 --join --payments 1641600000

| | The brief | References | References | Harder, 500 million | Harder, whole |
|---|---|---|---|---|---|
| Commit | 1daedd36 | 410c7d0a | 076e0837 | 303f2ccd | 1daedd36 |
| Verified | Yes | Yes | Yes | Yes | Yes |
| Earth-1's leader killed; Mars's, minute | 55; 80 | No | No | No | 175; 200 |
| Catch-up; floor, minutes | 151.7; 142.0 | 151.6; 138.2 | **187**; 138.1 | 233; 201 | 689; 605 |
| Times the floor | 1.069 | 1.097 | **1.353** | 1.163 | 1.138 |
| Wire over coded bytes | 1.114 | 1.146 | 1.359 | 1.211 | 1.182 |
| Credits, minutes | 23.4 | 23.3 | 23.3 | 24.6 | 24.7 |
| Details, minutes | | 214 | 225 | | |
| Acknowledgements: median; p99; slowest, ms | 6.8; 41; 281 | 6.2; 29; 122 | 6.5; 32; 134 | 7.3; 79; 995 | 9.4; 1,947; 15,319 |
| A new payment shows; can be spent: p99 beyond light, s | 47; 84 | 45; 81 | 55; 88 | 52; 173 | 110; 592 |
| A search, p99 ms | | 60 | 76 | | |
| Largest replica, MiB | 472 | 511 | 512.8 | 1,911 | 1,931 |
| Mars's share of time waiting for the link; working | 41; 31% | 36; 42% | 46; 31% | 29; 51% | 25; 55% |

## The answers

1. **References need not cost 20%, but sometimes do.** 410c7d0a took 1.03 times the run without them, each over its floor. 7101746a, before any change, took about 154 minutes on the same machines, but we stopped its check.
   Its profiles showed parcels being made at two thirds of a core, which [copied pages](references.md) ended. We then put the earlier 177 minutes down to starved hosts and five changes of leader. The last run showed that guess to be incomplete.
2. **Yes: 151.7 minutes with both kills.** Mars's leader also changed once by itself. The p99 of acknowledgements is 41 ms and misses 25. That run has 24,000 single payments a wall second, which is 60 times the brief's.
3. **No: 1.138, and a p99 of two seconds.** The link's simulation gives [about 1.16](catch-up-floors.md) for a third of that backlog, since 2,000 live payments a second and their advices share the link. The floor leaves those out.
   Some outpost gave no answer for 12.9 s. The logs show no election that long. The host withheld up to half the CPU from a follower at station-7, which lagged for 20 minutes, so we suspect calls that waited there. **That is not established.**
   We destroyed the load's machine before its timeline had been fetched, so only its summary is left.
4. **No, and its catch-up took 187 minutes.** Memory was 0.8 MiB over, and a search 76 ms. No leader changed, no replica dropped shards, and the emulator's kernel dropped no datagrams.
   Mars's intake stood still from about minute 113 to 140, and again for 10 minutes, while it waited for the link. That looks like groups that came short, and were topped up a round trip later. **It is not traced.**
   It ran on other machines than the first two. The host withheld a third of the CPU from the emulator of Mars's links, whose bursts may have overflowed a link's queue, and we did not keep its counters.
   Only reads, the pace of commands and limits for bounded disks had changed since 410c7d0a, besides a parcel's buffer, but one run can't rule out a regression.

The harder run with 500 million was meant to have both kills. The script asked `/metrics` who led, with the load's own token, and no replica was killed. One such request was turned away as over its share.
Earth-1's metrics also failed while Mars was behind, which was a bug, and is fixed.
