#!/usr/bin/env python3
"""Under the third release mars/2 is moved. mars/1 and mars/2 are upgraded, acknowledge 20 payments while mars/3 is down, and go down.
mars/3 and mars/2's old machine then start, both with the third release. They must not serve.
CONTROL=1 gives mars/3 this release when it comes back, and CONTROL=2 gives it to the old machine."""
from install import *


def case(net):
    net.start()
    a, x, c = net.outposts["mars"]
    x.stop()
    y = Machine(net, "mars", 2, x.host)  # it takes the address over
    y.dir, y.logfile = y.dir + "-new", y.logfile + "-new"
    sh("cp", "-a", x.dir, y.dir)
    os.rename(x.dir, x.dir + "-left")  # the machines don't see each other's disks
    y.chown()
    y.start()
    net.outposts["mars"][1] = y
    net.settled()
    for m in a, y:
        m.program = net.newest
        m.restart()
        net.settled()
    c.kill()
    paid = [wait("a payment", lambda: a.pay(f"k{i}")[1].get("id")) for i in range(20)]
    a.kill(), y.kill()
    os.rename(x.dir + "-left", x.dir)
    if upgraded := {"1": c, "2": x}.get(os.environ.get("CONTROL")):
        upgraded.program = net.newest
    c.start(), x.start()
    wait("both to start", lambda: c.role() and x.role())
    fresh = wait(None, lambda: c.pay()[1].get("id"), 20)
    return bool(fresh), f"{paid[0]} to {paid[-1]} were acknowledged, and without them a new payment gets {fresh or 'no id'}"


run(case, program=os.environ["MERIDIAN_V3"])
