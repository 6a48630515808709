# A feed that started at a time never gave payments that were dated at the genesis

**Found by** a model that tested the shop's guide.

**How it showed.** Mars first started a week late, in the dark. A till ran with `--since` yesterday, was paid, and was never told.

**Cause.** The feed passed over whatever was dated before its start, although such a date is only the earliest that the payment can be.

**Fix.** It gives an entry whose date is in doubt. A new feed goes back to such entries, unless a later one of their outpost shows that they are from before its start.

**Test.** `ledger.TestAFeedThatStartsAtATimeGivesEntriesWhoseDatesAreInDoubt` failed before. The script holds.

**Cost.** A feed may give a few such payments that truly are from before its start. They are marked.
Payments that are [dated early after a power cut](reboot-dates-payments-early.md) have no mark, and a feed that starts after their date still lacks them.

**Later.** What is called open above was ended in format 5: see [dates in doubt](../dates-in-doubt.md).
