# With every disk put back by hand, or an old one vouched for, payments are lost and ids are given twice

Still open. The loss can't be fixed. The ids can, and the design below has not been built.

**Found by** the models that wrote the restore, who listed it as a limit, and shown by a tester, also a model. During a blackout Mars acknowledged `mars-4`. Its three disks were put back to
earlier images and its machines rebooted, and the next payment was `mars-4` too. So it was when one old disk was vouched for while the payment's other holder was down.

## Why no fix exists for the loss

Take two histories of a dark outpost. In the first, the images are made, the power fails at that moment, and the machines boot an hour later. In the second, the images are made, a payment
is acknowledged, and an hour later the machines boot from the images. Every disk, every witness, every clock and every link is then the same in both, so any program does the same in both.

- It can't keep the payment. No bit of it is left at the outpost, and none has crossed a dark link. Only the payer has the receipt.
- If it serves in the first history, it serves in the second, without the payment.
- If it waits in both, then every power cut in a conjunction stops an outpost with three sound disks for up to two weeks. It would also gain nothing: when the link returns, no peer has the payment either.

Acknowledging only once a peer has the payment would end the loss, and the brief rules that out. Hardware that counts and can't be put back, such as a TPM, would tell the two histories apart. The outpost could then stop, but the payment would still be gone.

A vouch is the same argument with fewer disks. The replicas that are up are in a state that a power cut could have left, and the one that knows better is down. Without the vouch they wait, which is R10.
The vouch exists because the machine may never come back. Its answer can only come from the operator.

[Placements](stale-witness-after-move.md) don't change this. They live on the disks that were put back.

## A design for ids that are never given twice

An id can be made safe where the payment can't, because it needs no memory, only a random number that the images don't hold. Placements supply one: every start with no witness and every vouch draws one, and Raft's
messages carry it, so a leader knows the placement of each replica that voted for it.

1. The ledger's state lists the placements that it has seen. A leader that knows of a later one stamps nothing until it has committed a command with that list and 48 fresh random bits.
2. That command begins an **era** at the stream's next number. It adds an entry to the stream, so that every outpost learns of the era, and the chain's hash covers it.
3. An id names its era where it now names only its incarnation, as in `mars-4.7f3a9c01`. Unlike a restore, an era needs no closing and no word from a peer, so a dark outpost goes on at once.
4. A look-up of an id whose number lies beyond the end of its era, or whose era is unknown at its home, answers `lost`. It never gives another payment.

In the script, the first payment is then `mars-4`, and the second has the new era's suffix. Booting the same images twice gives two eras. If a peer already holds entries that the images lack, the chains
differ and it raises `fork`, as it does today.

A reboot of one replica beside a majority of current ones can't have lost anything, so its placement could be marked as needing no era. Ids would then gain a new suffix only after a power cut or a vouch.

What it would still miss is a majority of machines put back with their memory, since those have their witnesses. Only random bits in every id would cover that, at about 6 bytes an entry on the links.

**Why it was not built.** It changes the stream's format, the links, the form of ids and cursors, and the closing of a restore, which must then handle eras within an incarnation.
That was more than could be built and tested beside the other fixes.
