# Shortening the manual

A model wrote this, and the manual.

**The problem.** The README and docs/, without formats/, had 41,400 words. Many sentences were too compressed to read once, the list of open bugs
took most of the README, and the hand-written lists of calls and JSON fields already lacked the newest commands.

| Option | Result |
|---|---|
| Tighten the sentences | Not tried again. That is how the pages became hard to read |
| Generate the reference, and keep only tasks and shared rules by hand | Chosen. Tests fail if the reference is stale or a link is broken |
| Print every command's flags in full | 15,900 words, since each benchmark repeats some 30 flags. Naming a sibling's repeated flags only once gave 11,700 |

The hand-written pages, without performance.md, went from 35,100 words to about 24,000. Not all of that was deleted. About 2,000 words moved into the
commands' help, about 2,500 into docs/formats/, and about 600 into packages' comments. The generated reference is longer than the hand-written manual, and is meant only for look-up.

The promises page now names the main tests for each fault, and no longer every special case. The changelog lost its lists of older releases' fixes, which remain in git history and in bugs/.

**What running the pages found.** Following the auditor's guide on a network that had used every new feature crashed `examples/history_hash.py`: it lacked six of the new kinds of entry.
Its tests ran it only on histories without them. A test now compares its list with the ledger's.

## Checking the sorted lists

The 40 known issues of 09e19816 were sorted into open bugs, limits and old data. A model that had no part in that checked each row against its fix or its new line, and each limit against its argument.

| Finding | Outcome |
|---|---|
| Two limits rested on entries that carry no keys, and one on reading a CSV file with no last line end. A design could change either | They are open bugs again |
| A leaver that retires just after a loss can take a last copy with it. Only [the journal](bystanders.md) said so | The simulator showed it: a restore kept 13 of 6,669 entries. It is an open bug |
| The row on changed payers had lost its conditions, and so no longer said that a cancelled row can pay although the run's folder is used | They are back |
| Other losses stood only in a guide, a format page or the journal, such as a last disk's entries that are not made again | The promises list them |
| Each test of a limit asserts the opposite of its marked test, or something narrower | None is weaker |

Three limits were close calls, and stay. Waiting for the vault before each answer would only move [the first loss](bugs/K7.md) to the vault. Refusing automatic numbers would pass [the risk](bugs/K12.md) to the operator.
A total for every sheet would catch [a cut at a row's end](bugs/K13.md), but that cut pays nothing wrongly.

## The second shortening

Counting only words with a letter or digit, and leaving out the reference and formats, the manual went from 28,300 words to 27,500. The aim was about 26,500, to leave room for features.
What could go was what another page already said. The rest is limits and steps, and shorter sentences would have been harder to read.

The format pages told their history, as in "version 4 adds". They now give format 7 by subject, and `docs/formats/old-data.md` has the differences of earlier formats.
