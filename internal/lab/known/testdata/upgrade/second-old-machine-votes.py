#!/usr/bin/env python3
"""Under the last release, mars/2 is moved twice. The outpost is then upgraded to format 4. mars/1 and mars/2 acknowledge 20 payments while mars/3 is down, and go down.
mars/3 comes back. mars/2's first machine, which has rebooted, starts with the last release, only waits, and is stopped. Its second machine then starts with the last release.
It must not vote. CONTROL=1 leaves the first machine off. TRIGGER=stepback has one move only: in place of the first machine, the last release is tried on mars/2's present one."""
from install import *

STEP_BACK = os.environ.get("TRIGGER") == "stepback"


def case(net):
    net.start()
    ms, olds = net.outposts["mars"], []
    for n in range(1 if STEP_BACK else 2):
        x = ms[1]
        x.stop()
        y = Machine(net, "mars", 2, x.host)  # it takes the address over
        y.dir, y.logfile = f"{y.dir}-{n}", f"{y.logfile}-{n}"
        sh("cp", "-a", x.dir, y.dir)
        os.rename(x.dir, x.dir + "-left")  # the machines don't see each other's disks
        y.chown()
        y.start()
        ms[1] = y
        olds.append(x)
        net.settled()
        time.sleep(1)
    a, y, c = ms
    for m in ms:
        m.program = net.newest
        m.restart()
        net.settled()
    wait("format 4", lambda: all('"format":4' in m.log() for m in ms))
    time.sleep(2)
    c.kill()
    paid = {f"k{i}": wait("a payment", lambda: a.pay(f"k{i}")[1].get("id")) for i in range(20)}
    a.kill(), y.kill()
    c.start()
    time.sleep(1)
    term = c.status()["replica"]["term"]
    if STEP_BACK:
        y.program = net.program
        olds.insert(0, y)
        os.rename(y.dir, y.dir + "-left")
    else:
        olds[0].reboot()
    for x in olds[CONTROL:]:
        os.rename(x.dir + "-left", x.dir)
        x.start()
        time.sleep(5)
        print(f"old machine {olds.index(x) + 1}: {x.role()}, exits {x.exits}; mars/3: {c.role()}, term {term} -> {c.status()['replica']['term']}")
        x.kill()
    voted = c.status()["replica"]["term"] != term  # alone, mars/3 wins no pre-vote
    return voted, f"the old machine {'voted' if voted else 'did not vote'} for mars/3, which lacks {len(paid)} acknowledged payments"


run(case, program=os.environ["MERIDIAN_V3"])
