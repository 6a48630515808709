#!/usr/bin/env python3
"""In a slow contact on a short link, the far end takes the pause between datagrams for darkness, and drops every stripe."""
from linklab import *

RATE, PAYMENTS = int(os.environ.get("RATE", 1500)), int(os.environ.get("PAYMENTS", 1000))
PLAN = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\nearth,luna,0,86400,%d,1.3\nluna,earth,0,86400,%d,1.3\n" % (RATE, RATE)


def case():
    # The plan is right. The control has the same contact, and gives its rate in the network file too.
    link = dict(between=["earth", "luna"], delay="1.3s", jitter="50ms", loss="0.1%", rate="%d bit/s" % RATE if CONTROL else "100 Mbit/s")
    with Emulated({"earth": 1, "luna": 1}, [link], speed=1, actual=PLAN, planned=PLAN) as net:
        net.pay("earth", "luna", 1)
        wait("a payment to be final over the slow contact", net.settled)
        net.pay("earth", "luna", PAYMENTS)  # 4.5 bytes each
        began = time.time()
        done = wait(None, net.settled, int(os.environ.get("PATIENCE", 110)))
        return not done, "%.0f s after the payments, luna's final position is %d of %d; the link delivered %.0f kB, and earth logged %d changes between lit and dark" % (
            time.time() - began, net.final("luna"), net.total(), net.counters("earth>luna")["counters"]["carried"]["bytes"] / 1e3, net.log("earth-1").count("link changed"))


main(case)
