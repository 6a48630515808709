# The journal

Each file has one decision: the problem, the options with their numbers, and what failed. Models wrote them all, and this index.
An entry tells of its own day, so [the manual](../README.md#documents) may differ. [bugs/](bugs) has a file for each bug.

## Order and waits

- [prior-art](prior-art.md): What other ordering protocols offer, and what was taken from them.
- [steps](steps.md): Finality and inbound entries enter the replicated state in steps, each at one log index.
- [clocks](clocks.md): An outpost keeps a clock of its own, so that a bad machine causes little waiting.
- [dates-in-doubt](dates-in-doubt.md): An outpost that can't trust its clock keeps paying, and marks its dates.
- [tick](tick.md): Times are rounded to a tick, to save bytes on links.
- [waiting](waiting.md): Leads and planned conjunctions let operators choose who waits.
- [favor](favor.md): One outpost keeps finalizing between booked passes.
- [periods](periods.md): Periods go by the time of acceptance, and not by stamps.
- [advices](advices.md): Each account's total credits go ahead of a backlog.
- [advices-by-change](advices-by-change.md): An advice lists only the accounts that were paid.
- [advices-carried-on](advices-carried-on.md): Why carrying an advice on was unsafe, and was taken out.
- [credit-on-arrival](credit-on-arrival.md): An outpost may let credits be spent before they are final.
- [credits-add-up](credits-add-up.md): Advised and arrived credits are added, where the greater once counted.
- [when-spendable](when-spendable.md): How a statement knows when a credit became spendable.
- [invariants](invariants.md): Which broken rules stop a replica, and which raise a fork.

## Links

- [repair](repair.md): Parity repairs loss without a round trip.
- [lanes](lanes.md): Lanes and routes for new entries and backlogs.
- [outages](outages.md): The first attempts to repair outages without a round trip.
- [groups](groups.md): A receiver keeps every shard of a backlog that arrives.
- [one-carrier](one-carrier.md): Groups carry all repair, in place of four kinds of copy.
- [two-links](two-links.md): Sharing a backlog between two links, before the sender knows which is lit.
- [sheaves](sheaves.md): Parity across a whole backlog, for a second link and for outages.
- [parcels](parcels.md): How links and relays carry payments' details.
- [one-copy](one-copy.md): A receiver copies datagrams to the replicas, so a link carries each once.
- [learning](learning.md): A link learns its delay and rate.
- [link-states](link-states.md): A link's state is what its receiver saw; the overload alarm.
- [contact-plans](contact-plans.md): How a contact plan is stored and spread.
- [passes](passes.md): How a sender follows a contact plan.
- [plain-blocks](plain-blocks.md): New blocks that overtake a backlog need no model.
- [codec](codec.md): The block codec, which sets the time of a catch-up.
- [codec-habits](codec-habits.md): A codec that learns payers' habits.
- [codec-statements](codec-statements.md): Making that codec quick enough for statements.
- [extra-fields](extra-fields.md): Rare fields of an entry, with every earlier history hash unchanged.

## Replicas and storage

- [raft-log](raft-log.md): A Raft log that writes each entry once, and how snapshots are copied.
- [one-flush](one-flush.md): The log and the record of its end share one flush.
- [distance](distance.md): Commands and reads overlap between buildings, and followers commit early among any number of voters.
- [elections](elections.md): Replacing a killed leader without waiting for a timeout.
- [current-disks](current-disks.md): A replica votes only from a disk that is known to be current.
- [outlines](outlines.md): A replica gives up only the data that its group has.
- [changing-size](changing-size.md): Adding and removing replicas.
- [takeover-model](takeover-model.md): A model of one building taking over from another, and of three replicas of four.
- [buildings](buildings.md): The takeover and three of four as they were built, and a receiver in each building.
- [sick-machines](sick-machines.md): A sick leader hands over.
- [failures-at-peak](failures-at-peak.md): A leader that fails or starves in a burst.
- [full-disk](full-disk.md): One full disk doesn't stop an outpost.
- [digests](digests.md): Replicas compare their state after every command.
- [age](age.md): A replica fetches only what it lacks, and mends only what is damaged.
- [bounded-disks](bounded-disks.md): Old files leave a bounded disk for the vault and an archive.
- [cold-files](cold-files.md): A replica votes and serves before it has the old files.
- [key-index](key-index.md): The index of keys stays on disk, but for what look-ups reach.
- [volumes](volumes.md): A statement passes over the years in which its account was idle.
- [vault-shards](vault-shards.md): A vault merges its extents, and its manifest is bounded.
- [resuming-verify](resuming-verify.md): An audit goes on from where the last one ended.
- [age-bounds](age-bounds.md): What still grows with age, the scrub, guards, and the figures for ten years.
- [age-shown](age-shown.md): A whole replica with ten times the history, and merges that wait for an absent replica.
- [scrub](scrub.md): One scrub finds damage while good copies remain.
- [storage](storage.md): How streams and their indexes are stored.
- [keys](keys.md): A store of our own for keys, in place of Pebble.
- [accounts](accounts.md): Holding twenty million accounts.
- [byte-bounds](byte-bounds.md): Caches, steps and queues are bounded in bytes.
- [one-budget](one-budget.md): A replica's parts share one budget of memory.
- [one-release-back](one-release-back.md): Only the previous release runs beside this one.
- [one-decider](one-decider.md): The log names the one vault that decides takeovers.
- [commands-read-no-cold-files](commands-read-no-cold-files.md): A command carries the old data that it needs.

## Restores, outposts and secret keys

- [any-copy](any-copy.md): A restore chooses the history first, and takes its bytes from any copy.
- [restore](restore.md): How outposts agree where a lost stream ends.
- [carried-history](carried-history.md): A newcomer takes the history from a disk, once its links have confirmed the chains.
- [last-resort](last-resort.md): A restored outpost can't serve before it has the backlog, or its final history could shrink.
- [closing-model](closing-model.md): A model check of that agreement.
- [rewinding](rewinding.md): Rewinding streams, the history and keys, so that any backup can be restored.
- [lost-keys](lost-keys.md): What a retry gets once its key or id is lost.
- [whole-batches](whole-batches.md): A restore keeps an atomic batch whole.
- [room-for-covers](room-for-covers.md): Where covers fit in the order, and balances by date.
- [backups](backups.md): A backup says whose data it is, and how whole and new.
- [vault](vault.md): Each outpost ships all that it commits to a vault.
- [s3](s3.md): A vault in an S3 bucket.
- [restore-from-every-copy](restore-from-every-copy.md): A restore reads every copy that is left.
- [joining-and-leaving](joining-and-leaving.md): Outposts join, move and leave by entries.
- [joins-and-restores](joins-and-restores.md): Joins and leaves amid restores.
- [bystanders](bystanders.md): A restore also asks the outposts that have no vote.
- [rotating-keys](rotating-keys.md): An outpost changes its keys alone, even in the dark.
- [signed-receipts](signed-receipts.md): Receipts are signed on request, with the keys that cards already certify.
- [roots-and-moved-keys](roots-and-moved-keys.md): Each outpost has a root certificate, and a move ends with new keys.

## Payments and callers

- [api](api.md): What a call costs, and how a client finds a new leader.
- [shares](shares.md): Each token has a share of each replica.
- [four-eyes](four-eyes.md): What a person is, and why the ledger itself asks for approval and keeps the trail.
- [gate](gate.md): Admission is one gate with fixed slots.
- [front](front.md): A server of our own for waiting holders, since replaced.
- [shared-connections](shared-connections.md): Single payments on shared HTTP/2 connections, since replaced.
- [net-http](net-http.md): The API is served by Go's own HTTP server.
- [single-payments](single-payments.md): What the audit trail cost a single payment, why reconnecting holders seemed to slow payments, and a 400 after a pause.
- [holds](holds.md): Holds, refunds, cancelled keys and closed accounts.
- [dated-payments](dated-payments.md): The payee's outpost releases a dated payment by its own clock.
- [banks](banks.md): Banks that share an outpost.
- [details](details.md): A payment's references are saved at home, and go only to the payee's outpost.
- [scheme](scheme.md): Returns, pacs.008 and pacs.004, and requests to pay.
- [references](references.md): What users see of details: the API, sheets that pay once, and search.
- [books](books.md): A bank's books, and one feed for all its accounts.
- [positions](positions.md): Banks' positions, with no work for a payment.
- [days](days.md): Closing a day in the dark.
- [sheets](sheets.md): Paying a sheet at most once.
- [control-totals](control-totals.md): Control totals, other columns, names and a run's references.
- [bulk](bulk.md): Accounts, tokens and payments by the million.
- [currency](currency.md): A network names its currency once.
- [iso20022-and-clients](iso20022-and-clients.md): ISO 20022 files, and clients for Python and TypeScript.
- [console](console.md): The web console, and how it pays only once.
- [bank-is-its-name](bank-is-its-name.md): A bank's accounts, tokens, limit and position all follow from its name.
- [returns-and-rejections](returns-and-rejections.md): When a message is rejected, and how a return names its payment.

## Speed

- [baseline](baseline.md): The first version that verified, beside a later one.
- [bottlenecks](bottlenecks.md): The bottleneck as it moved.
- [where-the-time-goes](where-the-time-goes.md): Each phase of a full conjunction on separate machines, beside its limit.
- [release-at-full-size](release-at-full-size.md): The full sizes, with references and killed leaders.
- [catch-up](catch-up.md): Getting the full conjunction from 4.2 hours to 2.6.
- [finalizing](finalizing.md): How fast a backlog becomes final.
- [intake](intake.md): Where a step's time goes in a catch-up.
- [installing](installing.md): A step's sums are installed beside payments.
- [tails](tails.md): The slowest payments during a catch-up.
- [catch-up-small-steps](catch-up-small-steps.md): What millions of accounts gained before their rows are redesigned.
- [overlap](overlap.md): Several deliveries in flight, decoding once, and why blocks behind a hole still wait.
- [one-row](one-row.md): Moves and credits are added to the rows in place, apart from the apply loop.
- [catch-up-floors](catch-up-floors.md): One account goes ahead of its shard, groups come in order of stamp, and what each benchmark's miss is made of.
- [requests-first](requests-first.md): Putting requests ahead of background work, which was not kept.
- [wake-ups](wake-ups.md): What an acknowledgement costs.
- [three-passes](three-passes.md): A batch is applied in three passes.
- [history-pages](history-pages.md): Quicker pages of the history.
- [growth](growth.md): Trials with 64 outposts, and with 6 million accounts.
- [harder-size](harder-size.md): Eight outposts and 20 million accounts on separate machines.
- [costs-of-format-5](costs-of-format-5.md): What the vault and format 5 cost.
- [costs-of-format-8](costs-of-format-8.md): What the first fixes of format 8 cost, timed beside the seventh release.
- [limits-kept](limits-kept.md): Whether the fifth release kept the fourth's limits.
- [release-timings](release-timings.md): The seventh release beside the sixth and the first, and references beside memos.
- [earlier-figures](earlier-figures.md): Figures that the manual no longer has.

## Checks

- [simulator](simulator.md): The production code runs in a simulator, on one thread.
- [emulator](emulator.md): An emulator that invents no loss.
- [true-links](true-links.md): Benchmarks take their floors from the links as they really were.
- [checker](checker.md): Checking half a billion payments.
- [planted-bugs](planted-bugs.md): Which harness catches which planted bug.
- [reviews](reviews.md): What 10,000 passing seeds missed.
- [checks-of-format-5](checks-of-format-5.md): Format 5's promises, checked against what clients saw.
- [checks-of-holds-and-banks](checks-of-holds-and-banks.md): The same for holds, banks and rotations.
- [release-check](release-check.md): Two releases, checked against a record of every call while replicas, buildings, vaults and links failed.
- [replaying-format-5](replaying-format-5.md): Whether old logs replay to the answers that they gave.
- [weaker-promises](weaker-promises.md): The promises that the fifth release narrowed.
- [processes](processes.md): No child process outlives its network.
- [ci](ci.md): Making CI quicker.

## The code and the manual

- [ledger-parts](ledger-parts.md): Each of the ledger's jobs has a type.
- [format-5-parts](format-5-parts.md): Each of those jobs has a package, and new state is a part.
- [replica-parts](replica-parts.md): The shape of package replica.
- [manual](manual.md): Shortening the manual, and checking its lists of bugs and limits.
