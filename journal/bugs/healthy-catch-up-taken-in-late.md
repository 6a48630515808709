# A healthy catch-up's last entries are taken in just over 1% late

Still open. `TestFullHealthy/shrink=4/links=1/484-million/dark=4.3` found it, and is marked as expected to fail. Its limit, workload and seed are unchanged.

The link is done after 39.9 minutes, with 56% of the entries in order, and the far end has taken them all in after 40.3. The limit is 1% more than the link's time. The run is the same every time.

The case passed before [the fix for live entries](live-entries-wait-two-round-trips.md), and fails from that commit on. That fix made entries overdue sooner, and changed which groups go ahead of older ones.
Which of the two does this was not traced. The fix is kept, since the old bug was worse: new payments waited 93 minutes on a very slow link.
