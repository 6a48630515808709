# K41: `keys rotate --now` shut the links to an outpost of the fourth release

**Found by** a model that read the changelog, which warns of it.

**Cause.** The fourth release knows only the founding keys, and can't learn new ones. `--now` must end those keys at once, since a thief may have them.

**Why it no longer applies.** Only the fifth release may run beside this one, and it takes up a neighbour's new keys. No code changed. The warning stays in the fifth release's own upgrade steps.

**Test.** `cli.TestKeysEndAtOnceBesideThePreviousRelease` runs `--now` on each side of a link between the two releases, and has payments cross it both ways. It passed from the start.
