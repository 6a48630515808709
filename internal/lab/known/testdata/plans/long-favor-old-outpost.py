#!/usr/bin/env python3
"""Mars runs 3c9c54b ($OLD), and Earth the new program. A favor of over two days must be refused until Mars is upgraded.
The trigger: Earth is restarted while Mars is in a gap. The control restarts it while Mars is heard."""
import os, time, signal
from install import *
OLD = os.environ["MERIDIAN_V3"]
import install
NEW, install.MERIDIAN = install.MERIDIAN, OLD
H = 3600


def case(net):
    net.start()
    earth, mars = net.outposts["earth"], net.outposts["mars"][0]
    time.sleep(3)
    if not CONTROL:
        mars.process.send_signal(signal.SIGSTOP)  # stands for the gap
    net.program = shutil.copy(NEW, net.dir + "/new")
    for m in earth:  # the rolling upgrade
        m.restart()
        net.settled("earth")
    time.sleep(12 if CONTROL else 3)
    with open(net.dir + "/p.csv", "w") as f:
        f.write("source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n" + "".join(
            f"{x},{a * H},{b * H},2000000,1\n" for x in ("earth,mars", "mars,earth") for a, b in ((0, 10), (100, 400))))
    p = net.cli("contacts", "load", net.dir + "/p.csv", "--at", "earth", "--favor", "earth", "--longest-promise", "240h", "--yes")
    print("load exits", p.returncode, p.text[-250:])
    mars.process.send_signal(signal.SIGCONT)
    if p.returncode:
        if "release" not in p.text:
            raise Setup(p.text)
        return False, "ok: the plan is refused"
    has = wait(None, lambda: "favors" in net.cli("contacts", "show", "--at", "mars").text, 20)
    print("mars shows:", net.cli("contacts", "show", "--at", "mars").text[:200])
    print("mars logs:", [l[:260] for l in mars.log().splitlines() if "plan" in l][-1:])
    s = net.cli("status")
    print("status exits", s.returncode, [l for l in s.text.splitlines() if "ALARM" in l or "plan" in l])
    return not has and "ALARM" not in s.text, f"the plan was loaded; mars has it: {bool(has)}"


run(case, outposts=(("earth", 3), ("mars", 1)))
