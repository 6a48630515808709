#!/usr/bin/env python3
"""A sender never learns that its link is lit in planned gaps, unless a report leaves while it is."""
from linklab import *

SPEED, PERIOD = int(os.environ.get("SPEED", 120)), 30


def plan(up, down):
    """One pass each way in every half hour, from and to the given minutes."""
    return "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n" + "".join(
        "%s,%s,%d,%d,250000,120\n" % (a, b, 60 * (i * PERIOD + start), 60 * (i * PERIOD + end))
        for i in range(200) for a, b, (start, end) in (("earth", "mars", up), ("mars", "earth", down)))


def case():
    # The uplink's passes were booked for minutes 0 to 10, and come at 15 to 25. The downlink's are as booked. In the control it is up for longer.
    down = (0, 28) if CONTROL else (0, 10)
    link = dict(between=["earth", "mars"], delay="120s", rate="250 kbit/s")
    with Emulated({"earth": 1, "mars": 1}, [link], SPEED, planned=plan((0, 10), down), actual=plan((15, 25), down)) as net:
        net.pay("earth", "mars", 10)
        began = time.time()
        done = wait(None, net.settled, 6 * PERIOD * 60 / SPEED)
        return not done, "after %.1f passes each way, mars's final position is %d of %d; mars saw that the uplink is lit in its gaps: %s" % (
            (time.time() - began) * SPEED / 60 / PERIOD, net.final("mars"), net.total(), "lit in a planned gap" in net.log("mars-1"))


main(case)
