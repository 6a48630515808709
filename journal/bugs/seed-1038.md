# A restore behind a relay that had not joined stopped finality for good

**Found by** a model that ran fresh seeds while trying a fix for [another bug](seed-27010910.md). Seed 1038 of `TestRandomJoinsAndLeavesWithRestores` failed without that fix too. It was not shown on real processes, and loses no data.

**How it showed.** A newcomer's only link led to another newcomer, which had not joined. The first was lost and restored. It stayed at "gathering the entries" although its relay held them all, and no outpost made anything final.

**Cause.** A restored outpost takes only payloads that are labelled with their incarnations. Before a network's first closing, an outpost began to label once it had promised a ballot. The ballot left the relay out, so the relay never promised, and sent nothing. It could not join either, since no join is written under a ballot.

**Fix.** An outpost that a ballot may leave out, which is a newcomer or a leaver, labels its payloads once it has heard of a restore. After a first closing every outpost does so already, whatever it has promised.

**Test.** `sim.TestARestoreEndsBehindARelayThatHasNotJoined` failed before. The seed passes with only this change.

**Wrong guess.** A founder had retired in that run, which had nothing to do with it.

**Cost.** Three bytes a payload from such an outpost. No command, snapshot or encoding changes.
