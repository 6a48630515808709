# A restored leaver forwarded dated wages with no date

**Found** by a tester (a model), on real processes. Ceres was restored from its last disk as it forwarded 60,000 wages with one date, while two other outposts were lost with a spent credit.
Its heir could spend most of the wages 300 days early.

**Cause.** A leaver releases 256 dated credits ahead of their time, and pays them on in the same batch. A release that a restore makes again reaches every payment of its time, since stamps may have moved. So it freed all the other wages too.
Two functions decide where a tail stops. `remake` stopped at such a batch by accident, because a release has no payer to authorize. `TailAfter`, which serves a tail that is made in place, did not.

**Fix.** Both stop there by one named rule, `releasesAhead`. No client asked for those entries, and the wind-up makes them anew from what is waiting after the restore.

Keeping the release's last stamp was the other way. It would have changed what a logged command does, and it is right only while the same credits are waiting.

**Test.** `restoring.TestALeaversTailInPlaceKeepsTheDatesOfItsCredits` failed before: 344 of 600 wages lost their date.

**Cost.** None. The leader counts the entries to make again, so no format changes.

## Nearby

`coverAsRehearsed` took a roster entry that it could not read for one that ends no stream, and `doubts.State.Follow` took unreadable fields for an entry in no doubt. Neither has a known trigger, or a test. Both now stop the replica.
