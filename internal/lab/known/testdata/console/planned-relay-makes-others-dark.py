#!/usr/bin/env python3
"""Mars is the quickest way between earth and ceres, which also have a slower link of their own. Mars has a planned conjunction, on time.
CONTROL=1 makes their own link the quickest way."""
from consolelab import *


def case():
    links = both_ways("earth", "mars", "2m") + both_ways("mars", "ceres", "2m") + both_ways("earth", "ceres", "3m" if CONTROL else "20m")
    with Net({"earth": 1, "mars": 1, "ceres": 1}, links, {"earth:1": 100, "mars:1": 100, "ceres:1": 100}, speed=120) as net:
        page = net.sign_in("earth:1")
        time.sleep(12)
        net.run("conjunction", "plan", "mars", "--start", "+16m", "--for", "60m", "--yes")
        time.sleep(8.3)
        net.fault("blackout", "mars")
        said, end = set(), time.time() + 14
        while time.time() < end:
            said |= {l for l in net.run("status", check=False).splitlines() if l.startswith(("DARK", "LATE"))}
            said |= set(re.findall(r"ceres is out of contact\.", page.text("delays")))
            time.sleep(0.3)
        return any(s.startswith("DARK") for s in said), f"with only the planned blackout: {sorted(said)}"


main(case)
