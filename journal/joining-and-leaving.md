# Outposts that join, move and leave

A model wrote this entry and the code. Nothing here was timed on a quiet machine.

## The problem

With Ceres destroyed, finality stopped everywhere for good, and a sixth outpost was refused. The number of outposts sized the ledger's arrays, the history's stored points,
clients' cursors, advices, reports, closings and every link. A search found about 600 such lines outside tests.

## Options

| Option | Why it lost or won |
|---|---|
| Size everything for 64 from the start | A stored point grows with the square of the outposts, and every report would list 64 streams. A network that never changes would pay for it. Not built |
| Give every outpost a new file, and restart | No file can reach a dark Mars, and a restart drops the stripes under way, which costs a round trip. Not built |
| Put addresses and links in the join entry | The sponsor must hear the newcomer before the join, and a move must work while a closing has stopped finality. Both need links that no entry has announced. Not built |
| **Two layers** | Built. Sites spread with reports, and widen the ledger and the links in place. Entries alone say whom finality waits for |

Nothing stored is rewritten when the roster grows. Points, samples, cursors, advices and statuses state their own width, and a reader pads them.
Until the first change, no datagram, cursor or digest has another byte. A page of samples has one more, and so has a step that carries advices' bases.

## Where the design changed

- **The start is one round trip ahead, not two.** The newcomer's watermarks flood before its join is written. One round trip is the earliest that it could be welcomed, so the margin costs it nothing.
- **A newcomer makes nothing final until every member has reported its join.** Before that a closing may leave it out, and it could have used a lost outpost's watermark that no survivor heard. A leaver stops at its last entry for the same reason.
- **A newcomer stamps above every member's reported clock.** An advice to the sponsor doesn't wait for the sponsor's stream, so it can pass a join that its author lacks.
- **A farewell names the leave that it answers.** A restore can drop the leave and keep the farewell. `model/leaves.pml` strands a payment without this.
- **No cover lies before a newcomer's start or after a last entry,** since nobody waits for that stream there.
- **A leaver releases dated credits early, and pays each on with its date, in one atomic batch.** A restore that kept only the release would forward the money with no date.
- **A newcomer doesn't seed itself from another's vault.** Its whole backlog crosses its link.

## What the storms found

One was a fork. Every outpost was lost, and the founders came back from copies older than a join, and closed without the newcomer. A salvaged tail paid it again. The restored newcomer then reopened those accounts before it had joined again, when nobody waited for its stream. Now it writes nothing until it is admitted, and a closing keeps nothing of a stream whose join is lost.

The rest were stalls.

- An outpost that was restored from before a join couldn't read the wider statuses that told it to raise its rank, and its peers ignored the reports that would have made them send the sites. Ranks are now read from any status.
- A restored outpost adopted "retired" before it held the leaver's last entry, closed the link, and then waited for the leaver. It now keeps the link until it holds that entry.
- A leaver that was restored after its last entry waited to show history that it may no longer make final, or kept talking so that nobody closed its links.

## What a tester found on real processes

Another model tried the commands as an operator would. The simulator had shown that the ledger is right. Nearly every bug lay in a reader or a command that had fixed the list of outposts when it began.

- **Every join told readers of the history that a restore had rewritten it.** A page's mark hashed one count for each stream, so an empty new stream changed it. Empty newcomers at the end are now left out.
- **`verify` called a sound history broken** from an admin folder that was older than a join. Feeds, statements and exports stopped at the newcomer's first entry. They now ask the outpost for the names.
- **A final payment to a retired outpost showed as accepted for ever,** since the command asked the payee's home. `balance`, `refund`, `settlement` and the link that `up` prints also went to the retired outpost.
- **A move lost a payment in flight.** With Ceres's disks and vault destroyed, the move closed the link that was still carrying it. The command now waits until the survivor has heard nothing new for five seconds.
  The same wait refuses an outpost that runs and is only out of the operator's reach. Waiting for the verdict `dark` would be simpler, but takes five minutes at speed 1.
- **A destroyed relay couldn't be moved,** and the manual's own example makes Ceres one. The moved outpost now keeps any link that is another's only path.
- An `add` that was cut off broke `status` until it was run again. Run again with other addresses or another vault, it ignored them. The console's fault buttons didn't know a newcomer.

These held: racing joins with Mars dark; kills and wipes at the sponsor and the newcomer; `add` and `move` killed at about ten moments each; two leavers that named each other's accounts;
a restore from a backup older than three joins and three leaves; two moves in one closing with TLS; contact plans and a planned conjunction; and a network with one outpost on the previous release, where all three commands refuse.
Three outposts retired with holds, dated credits, payments in flight, and frozen, closed and bank accounts, and the money added up to the cent.

Not tried: a retirement or a move at peak load, vaults in S3, and receivers.
