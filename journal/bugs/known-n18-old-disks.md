# With every disk put back by hand, or an old one vouched for, payments are lost and ids are given twice

Still open. The loss can't be fixed. The ids can, but of the two designs below one was built and given up, and the other has a hole.

**Found by** the models that wrote the restore, who listed it as a limit, and shown by a tester, also a model. During a blackout Mars acknowledged `mars-4`. Its three disks were put back to
earlier images and its machines rebooted, and the next payment was `mars-4` too. So it was when one old disk was vouched for while the payment's other holder was down.

## Why no fix exists for the loss

Take two histories of a dark outpost. In the first, the images are made, the power fails at that moment, and the machines boot an hour later. In the second, the images are made, a payment
is acknowledged, and an hour later the machines boot from the images. Every disk, every witness, every clock and every link is then the same in both, so any program does the same in both.

- It can't keep the payment. No bit of it is left at the outpost, and none has crossed a dark link. Only the payer has the receipt.
- If it serves in the first history, it serves in the second, without the payment.
- If it waits in both, then every power cut in a conjunction stops an outpost with three sound disks for up to two weeks. It would also gain nothing: when the link returns, no peer has the payment either.

Acknowledging only once a peer has the payment would end the loss, and the promise of an acknowledgement at home rules that out. Hardware that counts and can't be put back, such as a TPM, would tell the two histories apart. The outpost could then stop, but the payment would still be gone.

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

**Its hole.** Step 2 tells the others of an era through the stream. But a peer shows entries that it holds behind a gap, and the era's entry may lie in that gap. After a power cut in a conjunction, Earth would
show every live payment of the catch-up under the wrong id, and later call that id `lost`. An ordinary fault would then give a wrong answer, in order to mend one that takes an operator.
To close the hole, eras must label each parcel as incarnations do, so every power cut would void what is in flight. They must also reach every outpost before that, be taught to a restored one, and be merged when a peer knows of
an era that the old images don't. That is a second closing protocol, and it was not built.

## An attempt: ids that depend on their entries

If an id ends in a hash of its entry, any outpost that holds the entry can name it, gap or not. It needs no placements and no change on the links, and it covers machines that are put back with their memory.
[That was built](known-n18-old-disks.attempt.patch), and the script held: `mars-4.b527b612` and `mars-4.ad82868c`.

It fails on what has been released. The first payment is acknowledged before anyone knows that the disks will be put back, and no peer can tell which entries followed a power cut, so **every** id needs the hash.

- The manual tells programs how to work ids out from packed history, with no hash. An id made that way got `lost`, for a payment that was final.
- 3c9c54b's `verify --receipts` called a final payment "not final yet", and said "Verified".
- Taking the bare id as a second name mends the first. But each bare id that a program then keeps is given out twice, as now.
- It also reads each entry back for its answer, on a payment's path.

So ids can be made safe only by changing their form for every user, in a release that says so. Until then, `verify --receipts` finds a receipt whose id now names a payment with other fields.

This argument assumes that the outpost has no store off its own disks. [The vault](../vault.md) is one, and catches this case if it has the payment. A cold start [waits for its answer](old-disks-serve-without-vault.md).
