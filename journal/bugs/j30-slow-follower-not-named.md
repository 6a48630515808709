# A follower with a slow network card is not named

Still open, and not attempted. The journal on [sick machines](../sick-machines.md) first admitted it.

A follower sends little but acknowledgements, so a card of 5 Mbit/s shows only once it leads. It is then [named, and hands over](saturated-leader-stays.md), if its uplink fills.
Finding it sooner takes test traffic between replicas. The script `leads/j30-slow-follower-not-named` is expected to fail.
