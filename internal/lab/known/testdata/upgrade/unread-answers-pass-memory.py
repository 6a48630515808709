#!/usr/bin/env python3
"""HTTP/2 calls whose answers wait for the caller's window take memory without bound. 10 accounts, one replica, no token.

12 HTTP/2 connections each make 8,000 calls (the documented limit is 8,192), and have no room yet for the answers' bodies.
CONTROL=1 gives room for the bodies. TARGET picks another path: /metrics, /healthz, or /meridian.v1.Ledger/GetStatus (with a token). The replica must stay under 512 MiB."""
import os, socket, struct, threading, time
from outpost import CONTROL, run

CONNECTIONS, CALLS = int(os.environ.get("CONNECTIONS", 12)), 8000
TARGET = os.environ.get("TARGET", "/readyz")
frame = lambda kind, flags, stream, body=b"": struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body
text = lambda s: (bytes([len(s)]) if len(s) < 127 else bytes([127, len(s) - 127])) + s.encode()


def drain(s):
    try:
        while s.recv(1 << 16):
            pass
    except OSError:
        pass


def case(net):
    net.start()
    r = net.leader()
    peak = lambda: next(int(l.split()[1]) >> 10 for l in open(f"/proc/{r.process.pid}/status") if "VmHWM" in l)
    headers = {":method": "GET", ":scheme": "http", ":authority": "x", ":path": TARGET}
    if "Ledger" in TARGET:
        headers |= {":method": "POST", "content-type": "application/proto", "authorization": "Bearer " + net.token("mars")}
    block, before, sockets = b"".join(b"\0" + text(k) + text(v) for k, v in headers.items()), peak(), []
    for _ in range(CONNECTIONS):
        sockets.append(s := socket.create_connection((net.host, r.api), 60))
        threading.Thread(target=drain, args=(s,), daemon=True).start()
        s.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, struct.pack(">HI", 4, 1 << 20 if CONTROL else 0)) + frame(8, 0, 0, struct.pack(">I", 1 << 30)) + frame(4, 1, 0) + b"".join(frame(1, 5, 2 * i + 1, block) for i in range(CALLS)))
        time.sleep(1)
    time.sleep(10)
    return peak() > 512, f"{TARGET}: the replica's peak went from {before} to {peak()} MiB; a payment meanwhile: {r.pay('k', timeout=20)[0]}"


run(case, outposts=(("mars", 1),))
