# A forked outpost's backup stops a restore until its payments are given up

Ended by the vault and [a restore that reads every copy](../restore-from-every-copy.md). When this was written it was still open. The journal admits this, and a model that tested restores showed it on real processes. The following shows that no fix keeps the promises.

## The loss

Let an account have 500. Mars pays 450 of it, and Earth makes that final. Mars's disks are put back, and it acknowledges another 450 from the same account. Three promises now meet: Earth's final history only grows, no balance goes negative, and an acknowledged payment is kept.
The first keeps one payment, and the second then forbids the other. So no restore keeps all three, whatever it does. It could only bring in 400 that nobody ever deposited or lost.

## The stop

The backup and a peer hold different entries under one id, and both were acknowledged. A history has one entry for each id, and a survivor's final history must not change, so one of them can't stand as it is. Nothing in the data says whether a person has since paid the other again by some other way, or which copy is the stray one when no survivor has either as final. The restore stops, drops nothing, and names both sides. That is an answer, and a guess would not be.

## Making the other side's payments again

They can't be remade as a tail is. A tail is remade only when the stream ends with what it follows, so nothing else can have happened to those accounts. After a fork, both sides have served clients from the same balances:

- Both may have spent the same money. Keeping both makes a balance negative, and a cover would bring in money that no lost credit explains.
- A client whose answer was lost may have sent the same key to both. The kept side's entries come back without their keys, so the ledger can't tell that retry from a second payment with the same fields.

Making only those again that have funds and match nothing on the kept side is a guess too. In the script, 7 is paid on the side that is given up. In one history it is a debt of its own. In another it is part of the 450 on the kept side,
which the payer found missing after the disks were put back and paid anew. The backup and the peer are the same in both. [The like attempt](known-n17-final-entries-lost.md#an-attempt-at-the-entries-behind-a-gap) for entries behind a gap was built, and took money that it shouldn't have.

Each such payment therefore needs a person. `backup compare` lists them, and nothing is deleted. It can't write their keys, since only hashes of keys are stored. With a backup from before the fork, or none, the stop doesn't arise.

A fork needs every disk of an outpost put back by hand, or a vouch for an old one.

A tester, a model, agreed that both sides can't be kept, but not that the stop is always needed. If a survivor has one side as final, the choice is forced, and the restore could go on and list the other side.

That would end the stop and not the loss, since the same payments are given up either way. Nor is the choice quite forced: the operator can restore the survivors too, and keep the backup's side.
That is the lesser loss if the final side is one stray payment and the other is two weeks of them. A restore that went on would also put this out of reach, since no later backup brings back what an agreed restore went on without.
So the stop stays, and this was not built.
