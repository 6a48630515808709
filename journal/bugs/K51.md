# Frequent brief outages held finality still for 92 minutes

**Found by** a model that measured the sender ([two links](../two-links.md)). The cause, the fix and the runs on real processes are those of [K45](K45.md).

With 70 s of darkness in every 390, six seeds of `link.TestFinalityKeepsMovingThroughFrequentBriefOutages` now stand still for 27 to 36 minutes. Every seed must meet the limit of an hour.
Their catch-ups take 1.26 to 1.32 times the floor, where three seeds took 1.19 to 1.28.

A new payment whose stripe and repair both fall into such outages can still show at Mars two round trips late.
