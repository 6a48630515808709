#!/usr/bin/env python3
"""`status` names a sick machine within 15 s.

A follower's card sends 5 Mbit/s while a shop pays one at a time.
CONTROL=1 pauses that follower instead. It needs root, unshare, ip, tc and nft, and uses a network namespace of its own."""
import os, shutil, signal, subprocess, sys, time

if os.environ.get("IN_NAMESPACE") != "1":
    if os.geteuid() or not all(map(shutil.which, ("unshare", "ip", "tc", "nft"))):
        print("could not set the case up: it needs root, unshare, ip, tc and nft")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_NAMESPACE="1"))

from outpost import CONTROL, run


def case(net):
    sh = lambda command, **more: subprocess.run(command, shell=True, check=True, text=True, **more)
    sh("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1 up")
    for r in net.replicas:
        r.group = 60000 + r.number  # stands for its machine, in the rule below
    net.start()
    leader, slow, _ = net.settled()
    sh("tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate 5mbit quantum 1500")
    sh("nft -f -", input=f'table ip card {{ chain out {{ type filter hook output priority 0\n meta skgid {slow.group} meta priority set "1:1"\n }}\n}}')
    if CONTROL:
        slow.send(signal.SIGSTOP)
    end = time.time() + 20
    while time.time() < end:
        leader.pay(str(time.time()))
        time.sleep(0.02)
    said = [line for line in net.cli("status").stdout.splitlines() if slow.name in line and line.split()[:2] != [slow.name, "follower"]]
    slow.send(signal.SIGCONT)
    return not said, f"after 20 s, status says of {slow.name}: {said or 'only that it follows'}"


run(case)
