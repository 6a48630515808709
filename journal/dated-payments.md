# Dated payments

A model wrote this.

**The problem.** Wages that were due on Mars on a conjunction's second day could be spent on the fifteenth, since the payer could only send them on the day.
The payee's home has to hold them instead: ten million on disk, and a million released at once without holding up an acknowledgement.

## What a release entry says

A restore is the hard part. A release can come back from a peer before its payments are final again, it can be dropped, and it can outlive a payment that it released.
The closer must also know what had been released at every other outpost. These options were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| One entry for each payment, with its amount | It doubles the entries. If the payment is lost and its release is kept, the release frees money that doesn't exist, and a further kind of entry must take that back |
| One entry for "all that is due", applied over the next steps | A rehearsal would count money that the account could not spend yet. That money then hides a lost credit, the cover is too small, and the outpost forks |
| One entry that takes the earliest few thousand | A payment that becomes final late has an early time. What is released is then a staircase with any number of steps |
| **One entry with two bounds that never fall: a time, and a stamp up to which all is final** | Chosen. The newest release alone says what is released, and the money comes from the payments that are kept. A step bounds its work by raising each bound only so far |

Payments whose time passed before they were final are needed in order of stamp, so they are listed a second time.

## The calendar

Every outpost files every outpost's dated payments. My first plan filed only its own, but any restored outpost may be the closer, and it would have had to read five years of history.
Nothing is deleted at release, since a restore can undo one. That costs about 12 bytes of disk for each dated payment, for good, and a tenth of a byte of memory.
A restore cuts the calendar by noting a highest stamp for each file, and rewrites nothing. Filing and merging share the step's job, so there is no new loop and the simulator's old seeds run as before.

A rehearsal first plays with no dated money. Only if an account then falls short does it play again, and it keeps only those accounts' payments in memory.

## What went wrong

**The previous release would have paid at once.** It ignores unknown fields in binary protobuf. At first the Go client asked the outpost's status, and a follower forwarded nothing dated before the whole network was upgraded. The second look, below, replaced both.

**Interning release times.** Extra fields were one interned word, which suits a few marks. The benchmark gives each payment its own time, and `unique.Make` then took 35% of a replica's CPU and 117 MB of its heap.
The time now sits beside that word, so an unpacked entry has 72 bytes in place of 64. The cache of blocks keeps its bytes, and holds a ninth fewer. What that costs undated traffic was not measured.

| On three busy cores, with a million accounts on Mars | Dated payments a second | Resident memory |
|---|---|---|
| Interned, four replicas | 13,000 | 430 to 590 MiB, and rising |
| Not interned, two replicas | 170,000, and less once the cores were shared with another run | 425 to 435 MiB, flat to 9.4 million |

The two runs differ in their networks too, so the ratio overstates the gain. Neither ran to its end, so neither was verified.

## The two sizes

These figures are from three cores of a very busy machine. `bench dated --rate 20` with two outposts of one replica each verified, with ten million waiting and a million accounts on Mars.
The largest replica reached 447 MiB. Its acknowledgements show nothing, since the slowest took 270 ms before the release and 337 ms during it. A quiet machine has yet to time them.

`dating.BenchmarkAMillionFallDue` times only the part of a step for which acknowledgements wait, in three runs:

| Payments in a step | Median, ms | Longest, ms |
|---|---|---|
| 8,192, which I had guessed would take one millisecond. The runs of real processes had this | 7.4, 8.9, 8.0 | 16, 17, 21 |
| **4,096** | 4.1, 4.1, 4.1 | 10, 10, 12 |

## Checks

Three random tests date an eighth to a half of all payments, under faults, restores, covers and credit on arrival. Seventy seeds of each passed, with 36,817 payments lost, 47 made again and 48 covers.

| Planted bug | Runs that failed, of ten |
|---|---|
| A release comes a second early | 10 |
| A payment that becomes final late is never released | 9 |
| Advices count dated payments | 7 |
| The rehearsal counts dated money at once | 4 |
| A dropped release stays in force | 0. `dating.TestMoneyFollowsTheStreamsThroughCrashesAndRewinds` finds it |

On fifteen real replicas of a very busy machine, `bench dated --payments 10000 --wages 10000 --due-after 25h --speed 600 --rate 2` verified. Mars had been dark for 28 hours when the wages
fell due. The last was released 89 mission seconds later, which is 0.15 s of wall time, and was spent in the dark.

## A second look

Another model tested the feature on real processes.

| Found | Fix |
|---|---|
| A dated `Pay` from grpcurl to the previous release was paid at once | `PayDated` and `PayDatedBatch`, which that release refuses, directly and as a leader. `Pay` refuses the fields, so no program that works can send them there. Unknown fields in a payment are now refused too |
| A replica diverged in a storm. It opened a snapshot while its clock was in doubt, and the next command was an operator's choice of credit. Only batches and steps set the flag that marks entries, and no snapshot held it | Every command takes the flag from the state |
| After a restore, a sender retried `+3d`. The sheet from `backup compare` had the first time, so it stopped as a whole, and advised a new reference | A row with an original key is paid if that key is, whatever its release time |
| `--wait incoming` for a dated payment within one outpost waited for finality, and so for a whole blackout | Its state is `incoming` |
| The checker let any lost release excuse reads, even one that a peer held. A later life could report it again, with a time of 0 | A lost release needs the same excuse as a lost payment, and counts once |
| The shop's guide said that a final payment can be spent | It warns of `release_at` |

A caller that puts a release time into `Pay` against the schema's words, and meets a replica of the previous release, was still paid at once. `DatedPayment` is now a message of its own, and a test holds `Payment` to the fields that the previous release knows.

What held: six restores of Mars that began between the first and the last release of 150,000 wages, after one was spent. They were from the vault, two backups, a last disk, the peers alone, and with the payer's outpost lost too.
Two had leads and credit on arrival. Each then had a replica wiped, and verified. So did frozen payees, a conjunction's promise, and a clock in doubt, which delays a release until `clock accept`.
Nineteen kinds of date cell that LibreOffice saved were read rightly or refused. Excel itself was not tried.

## A till that knows of no dates

The previous release's guide has a till count every id with `change_minor` above 0, in any state. Such a till would have handed over goods for money that is five years away. These were weighed on paper:

| Option | Why not |
|---|---|
| The payee consents to dated payments | A remote payer learns that a light time late, and every worker would have to consent before a conjunction |
| A state of its own | The guide's till never looks at the state |
| A row with an amount of 0 until the release | A till that notes each id once would never count the real row |
| **Leave it out unless the request asks, and give it in the feed at its release** | Chosen. The cost is that a statement adds up to `final_minor` only with `unreleased`, so it says how many rows it left out |

The feed's cursor carries the release that it has dealt with. The calendar is in order of time, so 10,000 feeds would each have read a million wages to find their own.
It now lists each payment a second time, by payee, which about doubles its bytes. The figures above were measured without that list.

## Left to do

- A snapshot rewrites every waiting sum, at a few bytes for each account that has one.
- The checker holds 40 bytes for each waiting payment, for each history that it reads.
