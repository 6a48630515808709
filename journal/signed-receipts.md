# Signed receipts

A model designed and built this, and chose its tests. No person has reviewed it.

## The problem

A receipt was the JSON that `pay --json` printed. Anyone could type one, and checking one took an auditor's token and a replay of the history.
A signature raises three questions: which key signs, when a payment is safe to vouch for, and how a checker learns of rotations and restores.

## Which key signs

The signing key must be certified by the admin key, which no replica holds.

| Option | Cost |
|---|---|
| **Derive a new Ed25519 key for each generation, with a new certificate** | A replica can derive the key, and can't make its certificate. So an upgraded outpost needs one `keys rotate` before it signs. Cards have a fixed size in notices, so the certificate needs a format of its own |
| Sign with the replica's TLS key | It is of one replica, lasts two years, and is certified by a root that `--now` replaces. A checker would need every replica's chain |
| Sign with the generation's X25519 key, by XEdDSA | One key has two uses, and we carry 25 lines of signing on `filippo.io/edwards25519` |

The first version (cb1ac414) chose the last, since an upgraded network then signed with no step at all. [The review](#review) replaced it with the first.

The JWS is made and parsed by `golang-jwt`, which tokens use already. `go-jose` would have added a type for a JWK, and a second JOSE library.

## When a payment is safe

The rule is that the vault or another outpost holds the entry. Three things make "holds" stricter than it first looked.

- **A count is not enough.** A restore drops an atomic batch that only partly got out. A usable watermark never ends inside one, so the notary compares stamps.
- **A position needs its whole prefix.** Mars can make Earth's payment final after one of its own that no copy has. Earth's payment outlasts a restore, and its position and hash don't. So a receipt says `accepted` until the position is in the vault or final elsewhere.
- **Not every holder counts.** A restore goes on without a leaver, or an excused newcomer. During a closing, what an outpost holds may have come after its answer, so only what it has made final counts.

Freezes wait for the vault by hurrying the shipper. Any holder can ask for a receipt, so that would let anyone add commands to the log that payments share. The notary only watches, and a fresh payment's receipt waits for the next shipment, which comes every 250 ms.

## How keys spread

Cards cross only between the two ends of a link. With those alone, Ceres would for ever hand out a key that Mars had ended.

| Option | Why not |
|---|---|
| Ask every outpost, and merge | Nobody can reach them all. The command still merges those that it can |
| An entry in the history | It would place the limit exactly. But a card is longer than a memo, and every reader of the history would meet a new kind |
| **A list in the ledger, passed on in statuses** | It costs 5 bytes a status once any outpost has rotated or joined, and about 270 more while two lists differ, as in a blackout |

A network that never changes keys has an empty list, so its log, digests and datagrams are as they were.

## How far an old key may vouch

A limit of time alone lets a thief use any id with an old date. A limit of ids alone lets one give an old id today's date. So the limit has both, and a position.

The limit must never cut off a true receipt. A follower may sign while the leader rotates, so the key is chosen by the ledger and not by the folder: a signer takes its summary, and then reads the newest listed card.
The leader commits the card first, and takes the limit from a later summary. No receipt of the old key can then lie beyond it.

The limit is stored with the next generation, as what came before it. Generation 0 has no record, and a network that the last release rotated has lost its own first card, which the other outposts still list.

## What the checks found

My first simulation lost an outpost three times a run, and passed with either rule taken out, in six seeds of six. Its losses dropped two payments at most, since last disks and late datagrams saved the rest.
It now makes an outpost mute, so that it finalizes payments that nobody else has, and asks it for many signatures before the loss.

| Planted bug | Seeds that fail, of 4 |
|---|---|
| A payment needs no second copy | 4 |
| A position needs none | 2 |
| None | 0, with 59 to 335 payments lost in each |

Roughly, on two shared cores with a vault in a folder, `receipt get` took 0.69 to 0.89 s straight after the payment, and under 80 ms a second time. Starting the program is most of the latter: `receipt verify` took 66 ms. A receipt is about 590 bytes.
I did not time payments beside a crowd that asks for receipts. Each call is charged to its token's share, like any read.

## What is left

- A disk from before a plain rotation can forge receipts dated before it. Only `--now` ends that.
- A limit has no signature of its own. It is as trustworthy as the outposts and the connection that gave the file.
- A first keys file trusts its source for the admin keys. Later runs refuse another.
- After a restore of several outposts at once, a kept payment's position can change, and only `verify` shows that.

## Review

Another model reviewed this, and made these changes.

**Our own signature code is gone.** Each generation derives an Ed25519 key, `crypto/ed25519` signs with it, and the admin key certifies it in a warrant. The first version thought that this took new files at every site. But `keys rotate` already brings new keys over the API, with no restart and in a blackout.

A warrant lies beside its card, and doesn't replace it in the list. A card with no warrant, as the last release made them, must still end stolen keys everywhere.
A keys file learns of an ending only from a later key. So a replica that has warrants refuses keys that have none.

**A retired outpost's last key had no limit.** Nobody can rotate it, and its disks are the likeliest to be thrown away. With Ceres's folder I signed for a payment from Mars to Earth that was made after Ceres had retired, and `receipt verify` said "Verified".
A leaver now signs nothing after its last entry, and the keys file has that entry's date. Every outpost holds the entry, so nothing new is passed on. Limits on ids would have needed a report from every survivor, and a forger could use an old id instead.
The keys of a newcomer that has not joined are left out for the same reason.

**A `secrets.toml` that was cut off at the end of a line passed as whole.** The scrub's test cut it in half, and had always hit the middle of a line until warrants made it longer. The replica then forgot its neighbours' admin keys. The test now cuts at every line.

| Stated limit | Verdict |
|---|---|
| A disk from before a plain rotation can forge earlier dates | It stays. That follows from receipts outlasting a rotation, and `verify --receipts` finds such a forgery |
| Limits are unsigned | It stays. They come over the same TLS connection as a first file's admin keys |
| A stock library leaves three checks | It stays, since JOSE has no place for them. The manual now says that any outpost can sign for any payment, and its example names the signer |
| A lone outpost with no vault never signs | The refusal is right. It said "ask again later", and now says at once that a vault is needed |

I found no way for one loss to drop a signed payment. On real processes, a payment that only dark Mars and its vault had kept its id through a restore from the last disk. Its retry was replayed, and its receipt stood.
A move without `--keep-tokens` ends the old site's receipts, and has a test now.

Roughly, in one process on two cores of a busy machine, payments' p99 was 8.0, 8.3 and 8.1 ms alone. Beside 32 callers who asked for receipts with one holder's token, it was 10.7, 8.8 and 10.1 ms, and the median stayed at 2.8 ms.
Those callers got about 400 receipts a second. The race detector found nothing in that run. I did not try many tokens at once, the race detector across a rotation, the image or Grafana.
