# Storing and spreading a contact plan

## The problem

A plan is loaded at one outpost and needed at all of them, through relays and after blackouts. A month of Mars passes is about
300 contacts and a year about 4,000, which encode to 44 kB. A report is about 500 bytes and is sent every few seconds.

## Where it travels

| Option | Why not, or why |
|---|---|
| In every report | 44 kB every 10 s is 1.8% of a 2 Mbit/s link for each outpost's report, for ever. Worked out, not built |
| As entries of a stream | It would queue behind the backlog that it is meant to pace, be lost in a restore, and put a hint in the history. Not built |
| A version in every report, and chunks to a neighbour that lacks it | Chosen. An idle link sent 20,319 bytes in five minutes without a plan, and 20,789 with one |

## How often it is repeated

A sender learns a round trip later whether the plan arrived. Both designs ran in the link simulation, with a year's plan, a 22-minute link
of 2 Mbit/s at 2% loss, and blackouts of 10, 50, 100 and 150 minutes that began as the plan was loaded.

| Design | Arrives after the link's return, beyond light time | Bytes until it is confirmed, with no blackout |
|---|---|---|
| Once a round trip (commit 297c264, "Try repeating a contact plan once a round trip", which has the experiment) | 34 to 42 min | 59 kB |
| Each minute, within 1% of the link | 9 to 35 s | 2.6 MB, which is 0.4% of that round trip |

A pass lasts an hour or two, so a plan that is 40 minutes late has missed much of one. The second design stays. The largest plan,
550 kB, arrives 23 s after light time.

## Smaller choices

- **Only the far end's format counts.** Other new records wait until every outpost reads format 2. A plan can't, since one outpost
  that is dark and unheard would then keep it from all the others.
- **The version is chosen when the command is applied.** If the API chose it, a plan that arrived from a neighbour in between could
  beat an operator's load that had just been confirmed.
- **Overlapping contacts take the highest rate, not the sum.** A link has one address and one pacer. A sum would overdrive it, and would
  double the rate of a row that is in a file twice.

## Wrong guesses

- A contact that ends as it starts was first an error. The CCSDS reference scenario for Mars has one among its actual contacts, so it is now left out with a note.
- `contacts load` straight after a network's start was refused, because the format rises only once the replicas have heard from each other.
  Operators' commands that need format 2 now wait up to 2 s for it.

## Reading ION's files

The reader was written from the manual page ionrc(5). It refused `! 1`, and put a second host's contacts a day late. It was then compared with `ionadmin.c`, `rfx.c`
and `ionstart.awk` at commit 61b6bb3b2 of nasa-jpl/ION-DTN.

| ION | The reader before | Now |
|---|---|---|
| Each section is a process with its own reference time and tables, and hosts' sections can share lines | One run for the file | As ION, and the plan is their union |
| `q` ends one run, and so does `t` | `q` ended the file, and `t` nothing | As ION, with a note |
| `ionstart` skips lines outside sections, and `ionadmin` runs them | Ran them | Refused |
| Only a range from the lower node number is implied for the way back, start by start | Any range, unless the way back had even one | As ION |
| Only a command's first letter counts | Refused `add` and `quit` | Whole words are read. Others are refused, or a `range` line that lacks its `a` would pass as `r` |
| `strtol` reads `0100` as 64, and `1e6` as 1 | 100 and a million | Refused |
| A contact that overlaps or touches an earlier one is dropped, and a range ends | The highest rate counts, and a range holds until the next | Kept. Passes that follow each other are ordinary, and a plan is a hint |

Of the 193 files with contacts in ION's own repository, the reader objects to the commands of three. Their ranges end in 2009, which `ionadmin` rejects too.

In CSV, `Bps` was taken for bits if the heading was in title case. That was a guess, and wrong by 8 times, so it is refused. So is a start of over ten years:
Unix times had made a gap until 2086, and seconds since 2000 would have done the like.
