# A replica passes 512 MiB in a flood at 600,000 accounts

Still open. One cause is gone, and the peak is not yet under the bound.

**Found by** the models that measured floods, and confirmed by a tester, also a model. Our runs were of the script's load on 4 cores of a busy host, where 12 replicas fall behind and every queue fills.
Only earth-1, which takes most payments and hears three links, passes the bound.

**What we fixed.** Shards that waited for the disk were appended to one growing array, and each older array lived on in its shards. So a bound of 24 MiB could hold several times that, and the last array was kept for good.
Profiles had 36 and 53 MiB there at two peaks. They now go into chunks, and later profiles have at most 6. `link.TestShardsThatWaitForTheDiskTakeLittleMoreThanTheirSize` shows it.

**What we tried and took out.** While the live heap was over 320 MiB, every token got only a holder's room for writes. That slows a gateway, and did not hold the bound.

| Largest replica, in each run | MiB |
|---|---|
| Before | 579, 526 |
| With the chunks | 530, 544, 508, 540 |
| With less room for writes too, in two variants | 525, 483, 523 |

**What is left.** At a peak the heap has about 400 MiB in use, and no part stands out: the accounts with their rows and names 105, pieces from links 50, half-assembled stripes 30, requests up to 45, Raft's entries 30,
unsealed blocks 25, keys 20, and models and coders about 40. A collection then takes 300 ms, in which 40 to 50 more are allocated and count as live. The governor raises the limit for those, and the process is 30 to 50 above its heap.
So the heap in use must stay under about 370. That takes one budget for the link's inbox and stripes, requests and unsealed blocks, in place of a bound for each. Dropping what a link has brought costs a round trip,
so that needs the link's benchmarks, for which we had no time.

**Cost.** None.
