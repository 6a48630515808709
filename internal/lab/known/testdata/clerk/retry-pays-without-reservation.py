#!/usr/bin/env python3
"""A run's rows are refused for lack of money, and it is still going (here: waiting for its share). The account is funded, and the same run is started with
--retry-refused. That relies on the first command's reservations, and is held up. The first ends, and gives them up. A colleague pays the sheet under another name.
The retry goes on. Each row must be paid once. CONTROL=1 lets the first command end before the retry starts."""
import signal
from clerklib import *

ROWS = 15


def case():
    with Net(speed=60, delay="10s") as net:
        net.write("wages.csv", "reference,from,to,amount,memo\n" + "".join(f"emp-{n},earth:1,earth:7,10.00,Wage {n}\n" for n in range(ROWS)))
        net.write("more.csv", net.read("wages.csv") + "".join(f"new-{n},earth:1,earth:8,10.00,Wage {n}\n" for n in range(10)))  # so that the retry waits for its share
        net.write("out.csv", "reference,from,to,amount\nout,earth:1,earth:2,100000.00\n")
        net.write("in.csv", "reference,from,to,amount\nin,earth:2,earth:1,100000.00\n")
        net.must("pay", "--file", "out.csv", "--run", "out")
        net.must("token", "issue", "--account", "earth:1", "--burst", 2 * ROWS, "--per-second", 2, "--out", "first.token")
        net.must("token", "issue", "--account", "earth:1", "--burst", ROWS + 10, "--per-second", 2, "--out", "retry.token")
        before, started = net.available("earth:7"), []

        def start(sheet, token, *flags):
            started.append(net.start("pay", "--file", sheet, "--run", "wages-march", "--token-file", token, "--runs-dir", token + "-runs", *flags))
            time.sleep(2)
            if started[-1].poll() is not None:
                raise SetUp(f"the command did not wait: {started[-1].communicate()}")
            return started[-1]

        def finish(name, p):
            p.send_signal(signal.SIGCONT)
            out, err = p.communicate(timeout=90)
            print(name, out[-400:], err[-400:], f"[exit {p.returncode}]")
        try:
            first = start("wages.csv", "first.token")
            if CONTROL:
                finish("the first:", first)
            net.must("pay", "--file", "in.csv", "--run", "in")
            retry = start("more.csv", "retry.token", "--retry-refused")
            retry.send_signal(signal.SIGSTOP)
            if net.available("earth:7") != before:
                raise SetUp("something was paid already")
            if not CONTROL:
                finish("the first:", first)
            net.show("pay", "--file", "wages.csv", "--run", "payroll-2027-03")
            finish("the retry:", retry)
        finally:
            for p in started:
                p.kill()
        paid = net.available("earth:7") - before
    return paid > ROWS * 1000, f"a sheet of {ROWS * 10}.00 paid {paid / 100:.2f}"


main(case)
