# Rotating keys in the dark

A model wrote this entry and the code.

## The problem

Every key came from one seed and could never change, so a stolen disk was a breach for ever. Only the network's one admin folder could do any upkeep.

## Options for link keys

| Option | Outcome |
|---|---|
| Send a new key under the old one | Not built. The thief reads it, and can send one too |
| Sign a new link key with an admin key, and seal it to the far end's public key | The plan, and not built. If both ends rotate twice in a blackout, each has sealed to a key that the other has ended, so each must seal again after a round trip. A replica that loses its folder needs every sealed key again |
| Sign only a public X25519 key, and derive the link key from both ends' | Built. Any two generations have a key in common, with no exchange. All that is learned is public, so the ledger and the vault can hold it, and copies merge by taking the greater |

There is no forward secrecy: a replica keeps the secrets of earlier generations. Its disk holds the whole history anyway.

## What else was decided

- **A session outlasts a change of key.** A new session would have lost the shards of groups that overtake its first long datagram, and split a stripe. The receiver tries each accepted secret instead. `TestRotationsLoseNoDatagram` counts 0 refused datagrams over four rotations.
- **Using a key waits for no commit.** An outpost that is being restored must talk before it can agree on anything. The ledger only remembers.
- **Old folders name no admin key,** and no file can reach a dark outpost. The proof rests on the receiver's first token key, which the seed gives and the thief of another outpost's disk lacks.
- **Operators' tokens from an admin folder are signed by the admin key,** so a running command outlasts even `--now`. Other tokens keep HMAC, which is far cheaper to check.
- **An earlier token key counts only for tokens on record.** A disk with both the key and the records can still copy those. Only `--now` ends that.

## What failed

- Notices first rested in a planned gap, like calls. One storm seed of 30 (22) had a wrong plan and `--now` together. The probes that would have shown the link to be lit could not be opened, so it stayed shut for the plan's month. Notices now go in gaps too.
- An admin folder from the fourth release that had missed the first rotation could no longer call the outpost at all, not even to rotate. It now tries the admin key's signature.
- A reply over the opposite link is not enough, since a network may be a ring of one-way links. Notices are relayed there.

## What a second model found

- A token was checked against a rotation only as its call's headers came. A payment whose body was held back until after `--now` was accepted. It is now checked wherever a restore's ending of tokens is.
- After `--now`, `token list` showed ended tokens as good, and an ended bank's token kept its ranges from being drawn anew.
- `payment` and `pay --wait` failed with an outpost's own admin folder if the payee was elsewhere.

These held on real processes: eight rotations that were killed part of the way and run again, in a blackout and with payments at both ends; two admin folders at once; a paused replica; a rebuilt one;
and after an upgrade, `--now` twice in a blackout and at both ends, then a restore from the earlier release's backup without `known-keys`.
