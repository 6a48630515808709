# Returns, messages between banks, and requests to pay

A model wrote this. The figures are rough: single runs on three cores of a machine that others were loading.

## Returns

A frozen account could be paid, and nobody could send the money back. A return is a refund with a reason, so the index of refunds keeps both within their payment, through restores too.

| Question | Chosen | Rejected |
|---|---|---|
| Where the reason goes | The extra field *last*, which no payment used. All eight flags are taken | The memo: a holder could write a refund that reads as a return. Details: a restore can lose them, and the checker can't see them. A new kind: every sum of money tests for the kind `payment` |
| Whose return it is | The bank's mark, so the history shows that no bank passed an operator's freeze | Having an operator's freeze stop operators too. They would have to unfreeze first, and the holder could spend meanwhile |
| Daily limits | They neither count nor stop a return | A limit of 500 would keep a mistaken 50,000 in the account for 100 days |
| Details | The API copies the payment's, and leaves them out of the fingerprint | Copying in the ledger, as a capture does. Another outpost's details may be cold, and no verdict carries them |

## pacs.008 and pacs.004

The first idea was to read pacs.008 as a sheet, like pain.001. A sheet's keys come from its run's name, which a call over the API doesn't have. The same message sent by both ways would have been paid twice.
So both ways run `service/clearing`, which makes only the API's calls, with keys from the message. pain.001 stays a sheet, and is not taken over the API for the same reason.

`TxId` comes before the UETR as the key. A message that is made again often has new UETRs, and then gets `key_reused` and no second payment.
A message with a mistake gets an error and no `RJCT`, since a mangled copy of a message that was paid must not be called rejected. For the same reason a possible duplicate is `PDNG`.

| Rough, with three replicas | At a load of about 30 | At about 100, beside 12 more replicas |
|---|---|---|
| 100,000 payments by the command | 3.5 s | 5.3 s |
| 10,000 by one call, in JSON | 0.5 s | 3.9 s |
| 300 returns by the command, found by end-to-end id | 6.3 s | Not done in 20 s |
| 100 returns by one call, found by end-to-end id | 4.1 s | |
| 100 returns by one call, named by their payments' ids | 0.27 s | |

A search for each return is what costs, and returns are made one at a time so that their order decides. That is why a call takes only 100.

Checks of the XML, with schemas from open-source repositories, none of them committed:

- `xmllint` found pain.002.001.10, camt.053.001.08 with a return, and the example pacs.008 valid. The example pacs.004 is valid as version 10.
- The four copies of pacs.002.001.10 that I found were subsets for other schemes, or toys, and none accepts a plain report. Ours is valid against the full version 11 once its namespace is changed, and its elements are in the order of a library's classes for version 10.
- The only pain.002.001.03 was Germany's subset, which allows only rejections. That version was compared with the library's classes alone.
- Of 34 public samples, 30 were carried out or rejected by transaction once their accounts and currency were replaced. Most are in an envelope, which is why the reader takes one. Three were refused since their `Document` is in no namespace, and one for a currency that my script had missed.
- `variants` found no misreading in 39 forms of the two examples, or in 62 of a sheet with the three columns of details. Each ran against its own earlier payment, so any other reading would have shown as `key_reused`. Amounts with exponents, and an unknown column, stop a sheet as they did before.

A later search found the full schemas, in `phoughton/pyiso20022` at cfb785f. Against those, `xmllint` passed seven pacs.002.001.10 and three each of pain.002.001.03 and .10 from real processes, a day's camt.053, and both examples. The reports had `ACSC`, `RJCT` and `PART`, and all but version 03 had `PDNG`.

## Requests to pay

| Question | Chosen | Rejected |
|---|---|---|
| Listing a holder's requests | The calendar files other outposts' requests as they are held | Reading the account's entries back to the longest expiry: a block for each entry, every time the console asks |
| Records of entries that a restore drops | Reads check each record against its stream | Cutting the calendar by held entries. It is cut by final ones, for dated payments |
| A request ahead of a backlog | Its answer is put off, with the key unused | Paying it. If a restore then lost the request, the sender's retry would make a second one, and the rent could be paid twice |
| Expiry | No entry. The sender says `expired` once it holds the payer's stream up to that time, and `unconfirmed` until then | An entry at the payer's home would reach feeds. It would also let any sender make another outpost write, and send, an entry for each request |
| Order | An answer may sort before its request, since it depends on no money of the request's | Stamping it later. One request from an outpost with a promise would put the payer's whole stream weeks ahead |
| Floods | A limit for each pair of accounts, at the sender's home | A limit at the payer's home can't keep an entry out of the history. Counting only open requests lets a short expiry, or each decline, make room for another |

Roughly, eight Python threads sent 1,000 requests to one holder in 0.65 s, and paid them in 1.2 s. Listing 25 took 4 ms, and all 1,000 took 59 ms.
Once they were paid, the empty list of open ones still took 36 ms, since a request stays in the calendar's list until it expires.

The limit doesn't stop a bank from using many accounts. An operator can close those.

## What the simulator found

Nothing in the ledger so far. Its first failures were the workload's: a freeze whose key was lost is made again on purpose, so the checker can't match freezes with answers after a restore, and those worlds now send them unrecorded.

## Review

Another model, which wrote none of this, read it and tried it on real processes.

| Found | Fix |
|---|---|
| A pacs.004 with no `RtrId` took its key from the id that its search found. If a restore remade that payment, the same message returned a part twice. With an `RtrId` it got `RJCT`, though it had been made | The key comes from the payment's payer, amount and references, and keys are looked up first. Shown with a stand-in outpost: a real last disk remade nothing in the one try |
| After a restore that lost keys and details, a return that had been made was `RJCT`, since its search found nothing. So was one whose references were on their way | Both are `PDNG`, with `match_in_doubt`. After such a restore, a reference that matches nothing is never rejected again |
| A pacs.008 with long texts is paid in two batches. If the second failed, the error said nothing of the 7,378 payments in the first | The report keeps them, so the outcome is `unknown` |
| Four kinds of XML took quadratic work, at the leader: a long name or namespace around many elements, a long field of the header, and many `Ccy`. Four files of 80 to 180 KB took 58 s in all, on a loaded machine | Bounds on each. They take 0.06 s |
| The advice on `PDNG` was to send it again as it is, which never ends a possible duplicate. The advice on `RJCT` was a new `TxId`, which after `key_reused` pays twice | The manual and the command say what to do |

These held: a leader killed during a pacs.008 of 30,000 and during a pacs.004 of 60, a restore from peers that lost keys and one answer, restores from the vault and from a last disk, an upgrade from 09e19816 with Mars dark, an expiry during a planned conjunction, an operator's freeze over a bank's, a sender that closes while it is paid, and the return of a dated payment.

200 accounts put 4,000 requests before one holder. A limit for each bank or outpost would bound that, but would let ten accounts shut out the holder's real landlord, so it stays by pair. Only staff and banks open accounts.
The flood is [a known issue](#floods-from-many-accounts), with a test. Expiries were missing from feeds, which [now have them](#expiries-in-feeds).

`Checker.FreezesUnrecorded` is sound. It waives only the match of a freeze with an answer, in worlds that had no freezes before, and the replay still enforces each freeze.
The simulator's client had been let off `account_closed` for freezes in every world, and now is only in those with returns.

Not tried on real processes: a reopened account, a join or a retirement.

## Credits that no search can find

A search can't see a credit whose details are lost or pending, so another credit with the same reference was its only match, and was returned. `scheme_restore.txtar` showed that on real processes. A model made this fix.

| Option | Outcome |
|---|---|
| No return by reference after any restore | Safe, and ends the feature for good |
| List the credits with lost details in the ledger | Exact. But nothing records which entries a restore had no keys for, so it needs a scan of every stream up to its cut, or new state. Not built |
| **A search names the outposts whose details may be lost. The return must then name its payee, whose statement must have no fitting credit without details** | Chosen. It reads at most 100,000 entries of an account, once for a message, and refuses beyond that |

Pending details hold up only returns from their own payee. Under live traffic some are nearly always pending, and a credit that is still on a link can't be allowed for in any case.
The statement is read before the search that decides, since details that arrive between the two would otherwise be in neither.

## A second reading of the banks' checks

A model that wrote none of them read four changes. Each was looser than it had to be.

| Change | It let through | Now |
|---|---|---|
| The simulator's client expects `account_closed` for a freeze | That refusal for any account, in worlds with shops and banks or a scheme | Only for an account whose closure was asked for, or whose outpost was told to leave. Without the second case, all six seeds with retirements failed |
| A feed's payment from a closed account needs no key | Its refunds and captures, and earlier payments as they came again as final | Only a later plain payment to the closure's account |
| Nor does a capture by another bank's payee | Any capture of the same amount between those accounts | Only of that hold. If both sides race for one hold with one amount, a missing key still passes |
| `banks/keys` is not read at a start once later files exist | A missing or short file that was still hot | It is read unless it is cold. A new test also reads keys that have left a bounded disk |

Days and positions also held on real processes: banks made by 09e19816, a rolling upgrade with Mars dark, and then a restore from peers that lost a close. Closes and names are refused until the dark outpost has been heard.

## Expiries in feeds

A reader of a feed saw a request and its answer, but never that it had expired. A model chose among these, and built only the last.

| Option | Cost |
|---|---|
| The sender's home writes an entry | A new kind in the codec, every export, restores and retirements, and a place in the replicated state for each outpost |
| The feed repeats the request among its entries | It breaks "each entry exactly once as final" |
| The feed finds expiries in the calendar, and gives them in a field of their own | One more calendar record for each request, so that a bank's feed need not look at each account. No command or answer changes |

The cursor has a place for each outpost. With a single place, a dark Mars would hold up the expiry of a request between two accounts on Earth.
A place moves only up to the time to which that outpost has been heard. Every request that expires before then is here by then, with any answer, so none can arrive behind the place.
A restore can lose an answer, so `taken_back` moves that outpost's place back to the feed's start, and its expiries come again.

The checker first required every request to come as an entry before it came as expired. Seed 29500011 of `TestRandomSchemeRestores` showed that one account's feed doesn't promise that: it had given entry 478 from beyond a gap, and so gave request 422 only once that was final.
The checker now allows just that case. Holding the expiry until the request is final would have let any dark outpost delay it. No second model has read this change, or the feature. [The feed has since been mended](bugs/Q116.md), and the checker is strict again.

A reader asks with `expiries`, as it does for late details. Each call then scans the calendar once for each outpost, which other feeds are spared. That cost has not been timed.
Nothing wakes a waiting call for an expiry. The next call finds it, and a call waits 30 seconds at most.

## Floods from many accounts

This is still open. The ledger doesn't know who owns an account, so a flooder's next account looks just like a new landlord's. A model reasoned through these, and built none.

| Option | Why not |
|---|---|
| List only 100 open requests | The flooder chooses the expiries, and so the order. The real request would be missing from the list, as would a firm's 101st invoice. That is a wrong answer in place of a nuisance |
| List senders that the holder has paid first | It doesn't help a new landlord. Without an index of whom each account has paid, every page would also read the whole flood |
| A limit of 100 for each bank or outpost, at the sender's home | Five accounts could then shut out all the others, for up to five years |
| The same, but any account may have one request | Nobody is shut out, and 200 accounts send about 300 in place of 4,000. It still has no bound |

Only the holder can tell the two apart. A fix would let it take requests only from senders that it names. That needs a new kind of entry, so that the choice reaches the senders' homes and outlasts restores.
The sender's home would refuse the others, and the payer's home would leave out of its lists those that crossed the choice on a link. It also needs a call, a command, the console, and a rule in the checker.
