#!/usr/bin/env python3
"""A short link that carries a small share of its stated rate never delivers a small backlog."""
from linklab import *

RATE, PAYMENTS, MEMO = int(os.environ.get("RATE", 1_000_000)), int(os.environ.get("PAYMENTS", 12000)), int(os.environ.get("MEMO", 20))
PATIENCE = int(os.environ.get("PATIENCE", 80))


def case():
    # The reference network's link to Luna. The control states the true rate in the network file.
    link = dict(between=["earth", "luna"], delay="1.3s", jitter="50ms", loss="0.1%", rate="%d bit/s" % RATE if CONTROL else "100 Mbit/s")
    with Emulated({"earth": 1, "luna": 1}, [link], speed=1) as net:
        wait("the opening balances to be final", net.settled)
        net.fault("rate", "earth>luna", RATE)
        net.pay("earth", "luna", 10)
        wait("payments to be final over the slow link", net.settled)
        net.fault("blackout", "earth>luna")
        net.pay("earth", "luna", PAYMENTS, MEMO)
        time.sleep(3)
        net.fault("restore", "earth>luna")
        began, before = time.time(), net.counters("earth>luna")["counters"]
        say("the link is back, at %d bit/s" % RATE)
        while not (done := wait(None, net.settled, 10)) and time.time() < began + PATIENCE:
            net.pay("earth", "luna", 10)
            link = net.link("earth", "luna")
            say("luna holds %d of earth's %d; earth sees dark=%s loss=%s rate=%s" % (net.held("luna", "earth"), net.held("earth", "earth"), link["dark"], link["loss"], link["rate"]))
        after = net.counters("earth>luna")["counters"]
        offered, carried = ((after[k]["bytes"] - before[k]["bytes"]) / 1e6 for k in ("sent", "carried"))
        return not done, "%.0f s after the link came back, luna's final position is %d of %d; the link was offered %.1f MB and delivered %.1f MB" % (
            time.time() - began, net.final("luna"), net.total(), offered, carried)


main(case)
