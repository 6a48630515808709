# Faults and leads that have no test yet

Models met these while they made or tried format 8's first fixes. None is fixed, and none has a marked test.

## Seen

- A copy of a pacs.008's payment whose other payer is at another outpost is paid again. So is a copy with another payer that has no UETR or another payee, or whose first payment is from before format 8.
- A successor bank's sheet with the former bank's run name and the same rows exits with 0 as `replayed`. A look-up by key gives a successor the account's old entry.
- `8.17264E+20` in a sheet's `memo`, and `817264123456789000.00` in its `remittance`, pass a dry run.
- At 0.7 s a call to the vault, on an overloaded machine, a restore lost payments that were 1.3 s old. The alarm was up.
- The demo failed once in two runs on starved cores ([Q103](Q103.md)).
- A takeover's survivor that had only left needs a second `--abort`. A repeated takeover advises `--building NAME`.
- `approval show` prints a message's document in base64. Repeating an approved `outpost retire` asks for approval again.
- In storms with replicas of both releases, an expired request twice read as `open`, and arrivals were twice out of order. The old replicas gave those answers. They were not reproduced.

## By reading

- A handover from an unnamed bank is two entries. A restore that keeps only the first would give the successor the former bank's answers.
- A bank that loses an account and gets it back has `key_reused` for its own earlier keys.
- A holder can use up its bank's keys, other than a freeze's.
- Reading a return with no details also reads its payment, which fails if that is archived and out of reach.
- A replica that rejoins clears its folder without first reading both stores.
- The vault's pruning passes over an older manifest that seems damaged, which now includes one that a store fails to give for a while.
- A proxy's answer that is no HTML and has an ETag still passes for a stored object. A named backup that is itself damaged is refused whole.
- After a recorded loss, replicas keep asking for those bytes, and keep their old files.
- A takeover waits for the apply loop with no limit. Promotion ignores the format, so a replica of the previous release might vote before it halts.
- Repeating a lone takeover just as a newcomer is promoted can time out, and needs another run.
- A peer that is fetching a snapshot may count as able, so that a nearly full replica stands aside for it.
- Senders don't move on from a dead receiver while its outpost can't be heard at all.
- An outpost that is upgraded in the middle of a restore could date its tail below a clock that the previous release had reported.
- A replica that is not on loopback can't pass calls to a peer of the previous release that is.
