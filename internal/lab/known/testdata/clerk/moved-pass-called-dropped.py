#!/usr/bin/env python3
"""A plan is loaded again with tomorrow's one-hour pass moved by 90 minutes. CONTROL=1 moves it by 30."""
from clerklib import *


def plan(shift):
    passes = [(0, 3600), (86400 + shift, 90000 + shift), (172800, 176400)]
    return "from,to,start,end,rate,delay\n" + "".join(f"{a},{b},{s},{e},2000000,10\n" for a, b in (("earth", "mars"), ("mars", "earth")) for s, e in passes)


def case():
    with Net(speed=60, delay="10s") as net:
        net.write("a.csv", plan(0))
        net.write("b.csv", plan(1800 if CONTROL else 5400))
        net.must("contacts", "load", "a.csv")
        r = net.show("contacts", "load", "b.csv", stdin=subprocess.DEVNULL)
        return r.returncode != 0 and "It drops" in r.stderr, f"the load with a moved pass exits {r.returncode}"


main(case)
