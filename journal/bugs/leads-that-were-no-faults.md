# Leads that were no faults

Models that tested the system left these leads, and another model followed each on real processes.

## A restored outpost doesn't serve with two of its three replicas

This was seen with a backup of the fifth release, and a new backup does the same. The restored replica waits to hear from every peer, since the silent one may have a newer disk.
The restore and the manual say to start them all. `status` names the missing replica and advises `replica vouch`. With either backup, the outpost served once the third replica started, or with two after a vouch.

## A tail's opening that was refused as `no_account_numbers` might be remade beyond a bank

A tail's commands are first applied as they would have been, within the same bounds on numbers. So the opening is refused again, and leaves no entry to remake. Its retry got `possible_duplicate`, like any refusal in a tail.
An opening that had been accepted [did have a fault](tail-opening-lost-beside-banks.md).

## The fifth release might ignore `token revoke --keep-issued` or `replica vouch --discard vault`

It reads neither option, but always does what they ask.

- It ends no issued tokens, and an outpost with such a replica stays in format 5, which ends none either. The bank's token ended and its holder's worked, with three old replicas and with mixed ones, whichever release was called.
- It accepts a vouch when the vault is missing. Two old replicas served after a power cut and a vouch, with their vault gone.

## A restore from a last disk kept one of eleven unanswered requests

A testing model paused two replicas of three, sent the leader ten openings and a payment, and killed it. The restore made one opening again. The lead was that [the tail had stopped](tail-opening-lost-beside-banks.md) there.

The other ten had never reached the disk. In three more runs on real processes, the leader's data folder was searched for all eleven keys before the restore. Each time it had just one, in the log, and that opening was the one made again.
A leader keeps further requests in memory while its earlier commands wait for a majority. None of the eleven had been acknowledged.
