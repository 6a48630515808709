# A disk from before an old rotation could sign up to the upgrade

**Found** by a tester (a model). The sixth release had replaced Earth's founding key. After the upgrade that key was listed, with the upgrade's time as its limit.

**Cause.** Every grant has a warrant for generation 0, and a key's limit is taken when the next card is first listed.

**Fix.** In a network that was founded before format 7, a founder's generation 0 signs nothing, as the manual already said. The keys file ends it through `oldest`, so files that have it drop it too.
We first meant to give it an empty limit when the next card has no warrant. But the previous release has already stored the late limit, and its first rotation gives that card a warrant.

**Test.** `cli.TestANetworkOfThePreviousReleaseSignsOnceItIsUpgradedAndRotated`, which had listed those keys and now requires that they are gone.

**Cost.** By reading, the previous release could sign with such a key for a moment during the first rotation, or from a newly written folder. Such a receipt now fails as ended, and its holder can ask for another.
