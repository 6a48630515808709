# After the upgrade from format 2, an edited atomic batch paid under a used key

**Found** by a tester (a model). A batch of several payers was answered by the second release, and sent again, edited, after the upgrade. It was paid if the
first had been refused, or if the first's first row had been paid earlier under its own key.

**Cause.** Format 2 recorded such a batch once, in the outpost's scope, with no list of payers. Format 3 guessed the payers from the entries after the
record's, which are other people's if that entry is an older one. It ignored refusals.

**Fix.** A gateway's or an operator's key is now [the whole outpost's](n16-batch-key-other-payers.md), so nothing needs guessing: an old record that is not an opening's
gives `key_reused`. The guess stays for format 3's logs and for holders, whose batches format 2 never compared with that record.

**Test.** `TestAKeyThatFormat2UsedUpStaysUsedUp` failed before. The script waits for format 3, so [a copy](batch-key-pays-again-after-upgrade.patch) waits for 4.

**Cost.** None beyond that fix's.
