#!/usr/bin/env python3
"""3c9c54b loads a plan with --favor and --longest-promise 72h, with one gap of GAP hours (46). After the upgrade, Mars must either
promise across the gap, or have the `contact_plan` alarm when the gap comes near. The control's gap is 40 h.
$OLD is the last release."""
import os, time, net as N
from net import *
OLD, NEW = os.environ["MERIDIAN_V3"], N.MERIDIAN
H, GAP = 3600, 40 if CONTROL else float(os.environ.get("GAP", 46))
START = float(os.environ.get("START", 3))


def case():
    with Net(network_file(1800, {"earth": 1, "mars": 1}, [("earth", "mars", "22m", "2 Mbit/s")]), {"earth:1": 1000, "earth:2": 0, "mars:1": 1000}) as net:
        N.MERIDIAN = OLD
        net.up()
        time.sleep(1)
        rows = "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n"
        for a, b in ((0, START * H), ((START + GAP) * H, 400 * H)):
            rows += f"earth,mars,{a:.0f},{b:.0f},2000000,1320\nmars,earth,{a:.0f},{b:.0f},2000000,1320\n"
        began = net.clock("mars")
        p = net.cli("contacts", "load", net.write("p.csv", rows), "--at", "mars", "--favor", "earth", "--longest-promise", "72h", "--yes")
        net.cli("down")
        N.MERIDIAN = NEW
        net.up()
        promised, alarmed, dark = False, [], False
        while (t := (net.clock("mars") - began) / SECOND / H) < START + 2:
            own = net.call("mars", "GetStatus")["outposts"][1]
            promised |= bool(own.get("promised_until"))
            if any("contact_plan" in json.dumps(a) for a in own.get("alarms", [])):
                alarmed.append(t)
            if t > START and not dark:
                dark = net.fault("blackout", "mars")
            time.sleep(0.03)
        print(*[l for l in net.cli("contacts", "show", "--at", "mars").stdout.splitlines() if "avor" in l or "romise" in l], sep="\n")
        id = net.pay("a", "earth:1", "earth:2", 1)["id"]
        time.sleep(3)
        print("90 min later a payment on earth is", net.call("earth", "GetPayment", id=id)["entry"]["state"])
        when = f"from {START - alarmed[0]:.1f} h to {START - alarmed[-1]:.1f} h before it" if alarmed else "never"
        return not promised and not (alarmed and alarmed[-1] > START - 0.5), f"gap of {GAP} h: promised: {promised}; the alarm was up {when}"


main(case)
