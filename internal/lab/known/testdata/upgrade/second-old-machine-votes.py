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
        fresh = c.pay(timeout=2)[1].get("id")
        x.kill()
    print("the 20 were", paid["k0"], "to", paid["k19"], "| beside the old machine a new payment gets", fresh)
    y.program = net.newest
    y.start(), a.start()
    if not wait(None, lambda: any(m.pay(timeout=2)[0] == 200 for m in ms), 15):
        for m in ms:
            print(m.name, {k: v for k, v in m.status().get("replica", {}).items() if k in ("role", "term", "commit", "why")})
        c.restart()
        again = wait(None, lambda: any(m.pay(timeout=2)[0] == 200 for m in ms), 12)
        time.sleep(4)
        codes = again and [[m.call("GetPayment", {"payer": "mars:1", "key": key}, 1)[0] for key in paid] for m in ms]
        return True, "BUG: all three replicas are up, and take no payment for 15 s; after a restart of mars/3 " + (f"they do, and the 20 look-ups at each give {[{k: r.count(k) for k in set(r)} for r in codes]}" if again else "still none")
    time.sleep(3)
    lost = [id for key, id in paid.items() if wait("a look-up", lambda: (code := c.call("GetPayment", {"payer": "mars:1", "key": key})[0]) in (200, 404) and code) == 404]
    return bool(lost), f"BUG: {len(lost)} of 20 acknowledged payments are lost" if lost else "ok: all 20 payments are there"


run(case, program=os.environ["MERIDIAN_V3"])
