# A restored outpost takes back what it had shown as final

A limit, which the manual states. **Found by** [a model that tested restores](known-n17-final-entries-lost.md). Another showed it again on real processes: Mars heard Earth and was not heard, and called its own payment final.
After a restore without its vault the payment was `lost`, and the final position had gone from 11 to 10. With the vault, both stood.

**Cause.** An entry is final once every watermark has passed it. That says where it sorts, and not who holds it. So this is [K7](K7.md), for a payment that had been shown as final.

**Why no fix exists.** No restore can keep an entry that no copy has, so the only cure is to show it as final later.

| Waiting until | Why it was not built |
|---|---|
| The vault has the entry | It changes nothing here, since the vault is lost too. It would help only if the vault was behind, and every fault of a vault would then stop finality and incoming credits |
| Another outpost reports holding it | Finality would take a round trip, and never come on a one-way link. It still fails if both are lost |

If every outpost is lost, nothing can remember which periods were final either. A feed does say what was taken back, and a reading of the history ends with `history_changed`.

**Test.** `query.TestLimitARestoreTakesBackWhatAFeedGaveAsFinal`, which asserts the limit.
