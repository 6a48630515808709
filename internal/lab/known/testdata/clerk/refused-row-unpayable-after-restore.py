#!/usr/bin/env python3
"""A sheet's row with a payee_name is refused for lack of money. The outpost is restored. The money is deposited,
and the run is repeated with --retry-refused, and then with the row edited. CONTROL=1 leaves the restore out."""
from clerklib import *

HEADER = "reference,from,to,amount,memo,payee_name\n"


def case():
    with Net(speed=60, delay="30s", balance="100.00") as net:
        net.write("wages.csv", HEADER + "emp-1,earth:1,earth:2,500.00,March,Holder 2\n")
        if net.run("pay", "--file", "wages.csv", "--run", "march").returncode != 1:
            raise SetUp("the row was not refused")
        net.must("pay", "earth:9", "earth:8", "1.00")
        net.must("backup", "create", "backup", "--replica", "earth/1")
        net.must("pay", "earth:9", "mars:1", "1.00", "--wait", "final")  # any payment after the backup
        if not CONTROL:
            net.must("fault", "kill", "earth")
            net.must("fault", "wipe", "earth")
            net.must("backup", "restore", "backup", "--replica", "earth/1", "--yes")
            net.must("fault", "restart", "earth")
        net.until("the restore", lambda: net.run("pay", "earth:10", "earth:11", "0.07", "--key", "p", "--timeout", "3s").returncode == 0)
        net.must("account", "deposit", "earth:1", "5000.00")
        time.sleep(3)
        run = ("pay", "--file", "wages.csv", "--run", "march", "--retry-refused")
        codes = [net.show(*run, "--dry-run").returncode, net.show(*run).returncode, net.show(*run).returncode]
        if any(codes):
            net.write("wages.csv", HEADER + "emp-1,earth:1,earth:2,499.00,March,Holder 2\n")
            codes.append(net.show(*run).returncode)
        paid = net.available("earth:2") - 10000
        return paid != 50000, f"with 5,100.00 available, the dry run and the retries exit {codes}, and {paid / 100:.2f} of 500.00 is paid"


main(case)
