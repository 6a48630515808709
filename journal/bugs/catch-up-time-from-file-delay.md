# "Time to catch up" went by the network file's delay

**Found by** a model that tested the console as staff.

**How it showed.** The file said 22 minutes and the link had learned 4. The page said "≥ 22 min", and `status` 4.

**Cause.** The page took every delay from the chart, which is the file's.

**Fix.** Links from here use the sender's delay, and an outpost's light time comes with the replica's verdict on it. The map has the file's delay only
between two other outposts, and the link's title says so.

**Test.** `console.TestTheTimeToCatchUpGoesByTheDelayThatWasLearned`.
