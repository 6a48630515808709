Ended by the vault and [a restore that reads every copy](../restore-from-every-copy.md). When this was written it was still open.

# A refusal that was only on dead disks is forgotten

The manual admitted it, and a tester (a model) showed it on real processes. A request is refused after the last backup, the outpost loses
every disk, and the retry of that key is then accepted. Money moves once, at the caller's own request, but the key has had two answers.

**Why no fix exists.** Take two histories that are alike but for one thing: in the first, a dark outpost refuses a request with the key K before its disks die, and in the
second it never sees K. The backup and all that the peers hold are the same in both, so the restored outpost answers K alike in both. If it refuses, it refuses every new
key, since any key could be K. If it pays, it contradicts the first history.

| Way out | Why not |
|---|---|
| Answer a refusal only once a peer holds it | A dark outpost could refuse nothing for two weeks |
| Doubt keys whose own time lies between the backup and the restore | Only some keys have a time, and it is the caller's clock |
| Send refusals to peers when the links are lit | It narrows the window and can't close it, and any holder could fill a link with refusals |

A look-up of such a key says `key_may_be_lost`, and never that it is unused.

A tester, a model, found that the argument holds for bare keys only. If a request named the incarnation under which it was first sent, an unknown key from an older one could get `key_may_be_lost`. But that helps nobody. Only a caller that has kept a record of its first sending can fill such a field.
If the record has the refusal, the caller needs no outpost to repeat it. If it has no answer, the caller has seen none that a payment would contradict, and must send the request again to get one.
The caller that is misled is the one that retries with no record, and its request is bare. So this was not built.
