# A load dropped the present plan without a word

**Found** in the project's own notes, and shown on real processes by a model: loading next week's plan ended this week's passes and its favor.

**Cause.** A load replaces the whole plan, and nothing compared the two.

**Fix.** The outpost lists, as `drops`, the contacts that are not over and of which the new plan books nothing, and a favor that ends. The command shows them and asks.
Comparing contacts exactly would ask at every revision that moves a pass by a minute, and operators would learn to say yes.

**Test.** `favor.txtar`, which failed before. The script holds once it [gives `--yes`](known-n26-next-plan-drops-this-one.patch).

**Cost.** A script that replaces a plan by one that drops something needs `--yes`. A load without it sends the file twice, and a preview needs a majority.
