#!/usr/bin/env python3
"""A contact plan that takes longer than one pass to send never reaches the far outpost."""
from linklab import *

SPEED, PASS, PERIOD, RATE, DELAY = 300, 480, 1800, 16000, 300
PASSES = int(os.environ.get("PASSES", 8760))


def plan():
    """A relay's passes: 8 minutes in each half hour, with the small differences that real ones have."""
    rnd, rows = random.Random(1), ["source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)"]
    for i in range(PASSES):
        start = i * PERIOD + rnd.uniform(0, 20)
        end, delay = start + PASS + rnd.uniform(0, 20), DELAY + i * 0.01
        rows += ["%s,%s,%.3f,%.3f,%d,%.2f" % (a, b, start, end, RATE, delay) for a, b in (("earth", "mars"), ("mars", "earth"))]
    if CONTROL:  # one pass is a long one
        rows += ["%s,%s,%d,%d,%d,%d" % (a, b, 4 * PERIOD, 8 * PERIOD, RATE, DELAY) for a, b in (("earth", "mars"), ("mars", "earth"))]
    return "\n".join(rows) + "\n"


def case():
    link = dict(between=["earth", "mars"], delay="%ds" % DELAY, rate="%d bit/s" % RATE)
    with Emulated({"earth": 1, "mars": 1}, [link], SPEED, actual=plan()) as net:
        net.cli("contacts", "load", net.write("plan.csv", plan()), "--at", "earth", "--start", net.plan_start)
        began = time.time()
        count = lambda at: int(json.loads(net.cli("contacts", "show", "--json", "--at", at)).get("contact_count") or 0)
        say("earth has %d contacts" % count("earth"))
        net.pay("earth", "mars", 100)
        done = wait(None, lambda: time.sleep(1) or count("mars"), int(os.environ.get("PATIENCE", 90)))
        carried = net.counters("earth>mars")["counters"]["carried"]["bytes"]
        return not done, "after %d passes, in which the link delivered %.1f MB and mars finalized %d of %d entries, mars has %d of %d contacts" % (
            (time.time() - began) * SPEED / PERIOD, carried / 1e6, net.final("mars"), net.total(), count("mars"), count("earth"))


main(case)
