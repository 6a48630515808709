# The console

Only the chosen designs were built. These are the reasons, and what browsers and screenshots showed.

## Paying once, from any address

The first release gave a payment a random key and kept it in the tab's storage. Each replica is its own
origin, so another replica's page knew nothing of it. In Chromium, with no majority, then the serving
replica killed and the others restarted, a holder paid 10.00 afresh, and the first page's "Send again"
took the account from 1,500.00 to 1,480.00. The same storage was shown to whoever signed in next.

| Option | Why not, or why |
|---|---|
| A cookie | It is shared between ports, so it would pass on one machine. It fails on separate hosts, and on a second device |
| A hidden frame for each replica, to copy the record | Browsers partition a frame's storage by the top page's site, and the other replicas are down just when it matters |
| Keep the doubt at the outpost | It has no majority at that moment |
| Only search the statement before paying | A request that is still on its way can be saved after the search |
| A key from the fields and the day | An honest second payment is silently swallowed, and a doubt across midnight pays twice |
| A key from payee, amount and a count of the keys used, and the search too | Chosen. It needs no storage, and the ledger's own key check settles every race |

The count comes from the outpost, so a payment needs a read first: two calls for a new payee and amount,
and about 2 log₂ n for the n-th. With no majority that read fails, nothing is sent, and there is no
doubt to begin with. The memo is not in the key, because someone who pays afresh retypes it. The price
is a question when the same amount really goes to the same payee twice within six days.

**A second tap.** The question scrolls into view, and on a short phone screen its "pay it" button came to lie where Pay had been.
A second tap 450 to 800 ms after the first paid twice, 6 times in 6: too late to count as a double click, and too soon for anyone to have read.
Ignoring taps for a while only moves that window, moving the button depends on the screen, and a tick box is one more tap.
So the payer types the amount again. The test taps every control of the question at three heights.

**Reloads.** The old page erased its record when the answer came, so a reload at that moment showed a
blank form: 10 times in 10 when reloading straight after pressing Pay. The tab now keeps the outcome too.

**Signing out.** Clearing storage reaches only the present origin, and a holder who had moved to a second
replica was still signed in at the first. `Clear-Site-Data` can't help when that replica is down. So a token
now ends when its tab leaves the address. Checking only that the load was a reload was wrong twice: entering
the same address again signed the holder out, and a reload of the browser's error page signed the next person in.

**Links.** A link held the token in its fragment, and the page took it out of the address bar. The browser's history still had it,
so the next person could pay after Sign out.

| Option | Why not, or why |
|---|---|
| Have the page refuse a token's second link | The token can still be copied from the history and pasted |
| Swap the token for another, and revoke it | It would end the copy that a till or the admin folder holds |
| A code that expires in minutes, or that one replica remembers | It works again within those minutes, or at another replica |
| A signed code that is traded once, through the log | Chosen |

The code is the token's claims under another version number, which older replicas refuse. Its id is the token's with the last bit cleared.
Using it commits a revocation of that id, made by that id. The ledger has always refused a command by a revoked id, so of twelve racing calls one wins, with no new format.
If that one answer is lost, so is the link. Remembering the answer would make the link work twice.

**Revocation.** The page ended only when no replica would give its status, and one that was cut off always did. Now one `token_revoked` is enough.

## Backlog and blame

With 1,000 payments a mission minute at earth-1, the link to Mars showed "dark, backlog 0" for the first 22
minutes of a blackout, and went from 98,000 to "up, 0" when it ended. The sender leaves out what is on its
way. It can't know of a cut for a light time, and a dark link keeps its whole backlog on its way. The sender's
arithmetic was right for sending, and the wrong thing to show. Status now adds what the far end has
confirmed, and whether its own news says that it is behind. The same run shows 44,000 at the cut, and
"catching up" for the 22 minutes until Mars confirms. The figure can grow in that time, since it counts new entries too.

With no majority all of an outpost's watermarks stand still, and the lowest is the farthest outpost's, which
was blamed. Status now names the outpost itself, so the command line is right as well.

**Double clicks.** The first kill is over before the second click, so disabling the button while it is busy
did nothing. The page drops a double click's second click, and the server refuses a kill while a replica is
down that the request doesn't name. That also made it safe to repeat a fault after silence, which a test showed
was needed: for a second after a kill, the page still sent its requests to the dead replica.

## The page

**One outpost's view.** A token is good at one outpost, and a real operator can't ask Mars how it
is. So the page draws its own outpost's news with the age of each piece. Only the fault buttons use
the emulator's knowledge, since a Mars blackout would otherwise show nothing for a light time.

**Outliving its replica.** The kill button can hit the replica that served the page. A proxy in that
replica would die with it, so the page calls the fellow replicas itself, and they allow each other's
origins. A replica asked to kill itself answers 421 and the page asks the next: it would have died
holding the request, and as the only replica would leave nobody to restart it.

**Wrong guesses.** The first version took a link's `catch_up` for sending time. A screenshot showed
22 minutes for 967 kB: it includes the light time, so any backlog at all on a far link would have
counted as "catching up". It also judged darkness only by the age of news, so an outpost that had
never been heard could never be dark. That case now uses the outpost's watermark.

**On a phone.** A test that the page doesn't scroll sideways passed while a statement's amounts were
out of sight, inside a table that scrolled by itself. The test now measures each cell, control and
caption, and a narrow statement stacks its entries. The operators' tables still scroll.

## Never "Not sent" of a payment that may be paid

The form held one attempt. A payment that was set aside lost its key when anything else was typed, and a retry while offline
failed at the look-up and said "Not sent". That was true of the retry, and was read as being about the payment.

| Option | Verdict |
|---|---|
| Keep doubts in `localStorage`, for all tabs | No. It outlives the tab, so the next person's browser holds them. It also does nothing for another address or device |
| A list of doubts in the tab, told to open tabs by a `BroadcastChannel` | Chosen. A like payment takes over its doubt's key |
| Claim nothing when the outpost can't be asked, and keep asking | Chosen as well. It is the only answer that holds on another device |

Signing in used to reload the page, so that nothing of the last person stayed. That failed once the page's own replica was dead. It now ends the
last session in place, which already had to erase everything for signing out.

## What a tester found

Another model used the page as a holder on a phone and as an operator. Nothing was paid twice across tabs, and a sign-in in place showed nothing of the last person, even with that person's answers still on their way.

A payment that had been set aside was followed only until its key had an answer. After a restore that lost it, the page went on saying that it was paid. After one that kept the payment and
lost its key, the page said "may or may not go through" for good. Such a payment is now followed for as long as it is shown, and is searched for once after each restore.

After a sign-in with no replica answering, the warning gave the time at which the last person's page had been read.

## Stale figures

The page reads everything again every second, or every two for a holder. A part that can't be read, or is 2.5 seconds late, is greyed and
says how old it is. A call is given up after 6 seconds. On a slow connection both limits grow by four round trips.

## The page's own paths

These are no part of the API, so that they can change between versions.

| Path | Token | Gives |
|---|---|---|
| `/console/` | None | The page's files, from [internal/console/static](../internal/console/static) |
| `/console/other-replicas` | None | Where else to sign in |
| `/console/relay` | None | A hidden frame, through which an open page calls replicas that were added later |
| `/signed-in/chart` | Any | The network's links, the currency's decimals and the outpost's replicas |
| `/operator/faults` | Operator | `GET` lists dark links and dead replicas. `POST` presses a button |

The content security policy allows only the page's own files, and forbids turning any string into markup.
A replica allows cross-origin calls only from its own outpost's pages.

## Following replicas that are replaced

A model wrote this section and the next. Models found their faults in Chromium, at 09e19816.

The policy listed the outpost's replicas, and a page keeps the policy that it was loaded with. So the page reloaded itself to reach a new replica.
That lost what had been typed, and was impossible once the page's own replica had gone. After two replacements the page was out of contact.

| Option | Why not |
|---|---|
| Go to another replica's address | The token would have to travel in the address, and so into the history. A dialog or a payment on its way would be cut short. Not built |
| Let the policy allow any TLS address, or any port on loopback | Built first, in 1a5109e3, and taken back in review. The page holds a bank's or an operator's token, and a foreign script that did run could send it anywhere with `fetch` |
| Call through a hidden frame from a replica, which has today's policy, and nest another when the page can reach no replica itself | Chosen |

Every policy names only the outpost's replicas. As before, it gives only the port of an IPv6 address. The page never loads again, so nothing has to be carried over.
A page makes no frame until a replica is added or moves. The frame is a relay with nothing to show or press, and is the only document that can be framed, by the outpost's own pages alone.
Calls go straight to a relay over a `MessagePort`, however deep it lies. The relay's list of replicas is written into the same answer as its policy, so the two can't differ.

The first version looked for new replicas at the start of the next round of status, and lost contact when a lone replica was replaced within two seconds. It now looks as soon as a status names one.
A page must still see one status between an addition and the last old replica's removal. A page whose own replica moves must be opened at the new address, since the others no longer allow its origin.

In Chromium, a page at `localhost` followed three replacements on 127.0.0.1 and then paid. A foreign page got no answer from a relay, and the page's `fetch` to another port was blocked. A relay also worked over TLS.

A second model found that a relay, which outlives its replica, shares an origin with whoever gets that address next. In Chromium, a page there read the token through the window that had opened the console, and its service worker took control of the relay.
The console now cuts its ties to other windows (`Cross-Origin-Opener-Policy`), and a relay's frame is `credentialless`. We tried no other browser, and one that ignores that attribute leaves the worker's way open.
A worker can still take the page itself once the page's own replica is gone, which is a known issue. By reading, the page also calls its own address with the token whenever no replica answers, even after that replica's removal.

## Faults that lay behind the page

| What showed | Cause | Rule now |
|---|---|---|
| The payment that was due next was hidden, and a released one vanished | Both lists went by stamp | Incoming goes by the later of stamp and release time. Arrivals go by when each could be spent, and include dated payments from the same outpost |
| "earth-1 is dark. No news of it has ever come", after a failover there | A leader's first or last report can have no status, and it replaced the last one that had | The links keep the last status |
| The same at a replica that had just started, for 0.2 to 0.7 s. Polling every 20 ms showed it in six restarts of six | Statuses are only in memory, so silence counted from the genesis | It counts from the ledger's watermark, or else from the start |
| A vault alarm when a follower restarted under load | The check for old disks waits for the log, and 1.5 s of that counted as waiting for the vault | A follower raises it only if its calls to the vault fail or hang |
| "Held back by" changed every second at Mars | Three watermarks lie within 3 s, and take turns at being lowest | Among those within 10 s, or half a wall second, the farthest is named |
| A newcomer waited for a retired outpost | Nothing is final at a newcomer, so the retired outpost's last entry wasn't | Nobody is said to wait for an outpost that has no links |
| A kill warned falsely for a new outpost | The switchboard made its token from the network as it was at the start | It reads the network again, and counts the majority |

A slow replica's alarm was reported for a replica that was being added. Nine additions at 09e19816, three of them under load, did not show it again.
The first guess was that copying data makes a replica slow, and such a replica no longer counts as slow. Restarts under load then showed the alarm for 0.1 s, as "it isn't heard by earth-2".
A replica sends nothing until it has passed the check for old disks. Its status stopped giving that reason just before its health figures stopped saying that it was missed.
The reason now counts for a second longer. A new replica takes the same check, so this may have been the reported alarm.

An open entry is kept in place by scrolling after each redraw, and not by the browser's scroll anchoring, which not every browser has.
Holding the list still would have been simpler, but a refund would then not appear above its sale.

## What a review tried

Another model wrote this, and the relay above.

| Tried | Result |
|---|---|
| Two refunds of one amount to one customer, for different sales. The first never arrives, and the second's answer is lost | One refund was made. But the reminders looked alike, and the first said to "pay it again", which would have left that sale to be refunded once more. A reminder now names its sale, and says to refund it |
| A corrected name, by reading the code | A new key is taken only once the old one has a refusal, and the search for like payments runs again first |
| Statements of 150 to 210 entries, in pages of 1, 7 and 50, taken in turn from this program and 09e19816. Payments went on between the larger pages | No repeat or gap. Both list the same incoming payments, and arrivals differ only by local dated ones. Short lists were the start of the long one |
| Remote holds that were captured, released, open, and for a payee that had closed | The payee's home gave the same ends as the hold's |
| A follower restarted with a hung or unmounted vault, and a cold start with a hung one | Each raised the alarm within 6 s |
| A restart during a blackout | The other outpost was dark again at once |
| Twelve requests to kill the leader of three, within 3 s | One replica died |

To order them, a list of incoming payments reads all of the account's waiting dated payments. With 1,000 that took under 2 ms, as a rough figure. The token is charged for the time.
