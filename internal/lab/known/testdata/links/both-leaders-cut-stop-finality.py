#!/usr/bin/env python3
"""If each end's leader alone can't reach the other end, neither hands over, and finality stops with no alarm.

Production mode, 3 replicas at each end. What either leader sends to the other outpost is dropped. All four followers are heard.
CONTROL=1 cuts only Earth's leader."""
from linklab import *


def case():
    with Production({"earth": 3, "luna": 3}, [(a, b, 1.3, dict(rate="2 Mbit/s")) for a, b in (("earth", "luna"), ("luna", "earth"))]) as net:
        net.pay("earth", "luna", 10)
        wait("payments to be final", net.settled)
        time.sleep(12)
        leaders = lambda: {o: net.leader(o) for o in net.names}
        before = leaders()
        for a, b in [("earth", "luna"), ("luna", "earth")][:1 if CONTROL else 2]:
            net.proxy[a, b].cut.add(int(net.addresses[a][before[a] - 1][2].split(":")[1]))
        net.pay("earth", "luna", 10)
        net.pay("luna", "earth", 10)
        began, done = time.time(), wait(None, net.settled, 120)
        return not done, "after %.0f s, %d of %d are final at luna; the leaders were %s and are %s; alarms: %s" % (
            time.time() - began, net.final("luna"), net.total(), before, leaders(), [net.own(o).get("alarms", []) for o in net.names])


main(case)
