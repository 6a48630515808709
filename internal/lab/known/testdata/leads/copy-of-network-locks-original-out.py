#!/usr/bin/env python3
"""C13: once faults end the outpost serves with no operator. Here there is no fault at all.

A stopped network's folder is copied, and the copy is run for a moment on the same machine, as in a rehearsal. The original is then started.
CONTROL=1 makes the copy and doesn't run it.
"""
import shutil
from outpost import CONTROL, run, wait


def case(net):
    net.start()
    wait("a payment", lambda: net.leader().pay("before")[0] == 200)
    for r in net.replicas:
        r.stop()
    shutil.copytree(net.dir + "/f", net.dir + "/copy")
    if not CONTROL:
        for r in net.replicas:
            r.dir = r.dir.replace("/f/", "/copy/")
        net.start()
        for r in net.replicas:
            r.stop()
            r.dir = r.dir.replace("/copy/", "/f/")
    shutil.rmtree(net.dir + "/copy")
    for r in net.replicas:
        r.start()
    if wait(None, lambda: net.replicas[0].pay("after")[1].get("id"), 20):
        return False, "the original serves"
    for r in net.replicas:
        s = r.status()
        print(r.name, s.get("role"), s.get("why"))
    vouch = net.cli("replica", "vouch", "mars/1", "--yes", "--timeout", "5s")
    print("vouch:", (vouch.stdout + vouch.stderr).strip())
    return True, "the original's three disks are intact, and it does not serve"


run(case)
