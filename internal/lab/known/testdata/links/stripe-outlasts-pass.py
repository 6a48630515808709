#!/usr/bin/env python3
"""A backlog stripe that is longer than a pass is started again in every pass, and nothing gets by it."""
from linklab import *

env = lambda name, default: int(os.environ.get(name, default))
SPEED, PASS, PERIOD, RATE, DELAY = env("SPEED", 300), env("PASS", 300), env("PERIOD", 1500), env("RATE", 8000), env("DELAY", 300)
PAYMENTS, MEMO = env("PAYMENTS", 5000), env("MEMO", 80)


def plan():
    # The control has as much lit time, in passes that are three times as long.
    k = 3 if CONTROL else 1
    return "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n" + "".join(
        "%s,%s,%d,%d,%d,%d\n" % (a, b, i * k * PERIOD, (i * PERIOD + PASS) * k, RATE, DELAY) for i in range(200) for a, b in (("earth", "mars"), ("mars", "earth")))


def case():
    link = dict(between=["earth", "mars"], delay="%ds" % DELAY, rate="%d bit/s" % RATE, loss="2%")
    with Emulated({"earth": 1, "mars": 1}, [link], SPEED, actual=plan(), planned=None if env("NO_PLAN", 0) else plan()) as net:
        wait("a gap", lambda: not net.counters("earth>mars")["now"]["lit"])
        net.pay("earth", "mars", PAYMENTS, MEMO)
        began = time.time()
        while not (done := wait(None, net.settled, 10)) and time.time() < began + env("PATIENCE", 80):
            say("mars holds %d of earth's %d" % (net.held("mars", "earth"), net.held("earth", "earth")))
        carried = net.counters("earth>mars")["counters"]["carried"]["bytes"]
        return not done, "after %.1f mission hours, in which the link delivered %.2f MB, mars's final position is %d of %d" % (
            (time.time() - began) * SPEED / 3600, carried / 1e6, net.final("mars"), net.total())


main(case)
