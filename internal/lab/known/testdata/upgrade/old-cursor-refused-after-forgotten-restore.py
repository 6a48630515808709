#!/usr/bin/env python3
"""A feed's cursor that this program gave in the middle of an upgrade is refused for good after a restore that forgets an earlier one. CONTROL=1 finishes the upgrade first."""
from net import *

BIN[2], CONTROL = os.environ["MERIDIAN_V3"], os.environ.get("CONTROL") == "1"  # 2 is the last release here, and 3 this one
n = Net(2, {"mars": 3, "earth": 1}, [("earth", "mars", "5s", "2 Mbit/s")])


def restore(outpost, source, release):
    for r in n.of(outpost):
        n.wipe(r)
    n.cli(release, "backup", "restore", n.path(source), "--yes", dir="f/%s-1" % outpost, check=True)


try:
    n.up(2)
    for o in n.names:
        n.cli(2, "backup", "create", n.path(o), dir="f/%s-1" % o, check=True)
    restore("mars", "mars", 2)
    for r in n.of("mars"):
        n.start(r, 2)
    n.position("mars")
    for r in n.of("mars")[:3 if CONTROL else 2]:
        n.restart(r, 3)
    time.sleep(2)
    cursor = until("a cursor", lambda: n.call("mars-1", "GetAccountFeed", {"account": "mars:1"})[1].get("cursor"))
    for r in n.all:
        n.stop(r, signal.SIGKILL)
    for o in n.names:
        restore(o, o, 3)
    for r in n.all:
        n.start(r, 3)
    n.position("mars")
    status, answer = n.ask("mars", "GetAccountFeed", {"account": "mars:1", "cursor": cursor})
    print(status, answer.get("message", "the feed resumes"))
    code = {200: 0, 400: 1}.get(status, 2)
except Setup as e:
    print("could not set up the case:", e)
    code = 2
finally:
    n.close()
sys.exit(code)
