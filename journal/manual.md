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
