"""A small bank's gateway, which keeps its own books in SQLite. docs/guides/gateway.md goes through it.

    gateway.py pay KEY FROM TO AMOUNT_MINOR
    gateway.py close [SINCE]
"""

import os
import sqlite3
import sys
import time
from datetime import datetime, timedelta
from pathlib import Path

from meridian_ledger import Client, MeridianError
from meridian_ledger import messages as m

# No earlier attempt can have paid an order that gets one of these errors. Any other error speaks only of its own attempt.
BAD_ORDER = {"invalid_account", "invalid_amount", "invalid_key", "key_reused"}

token = Path(os.environ["MERIDIAN_TOKEN_FILE"]).read_text()
ledger = Client(os.environ["MERIDIAN_API"].split(","), token, ca_file=os.getenv("MERIDIAN_CA"), timeout=120)
db = sqlite3.connect("gateway.db")
db.executescript("""
    create table if not exists orders (key primary key, payer, payee, amount, outcome, detail);
    create table if not exists postings (id, account, change, accepted_at, outpost, number);
    create index if not exists by_id on postings (id);
    create index if not exists by_account on postings (account);
    create table if not exists feed (cursor);
""")


def pay(key: str, payer: str, payee: str, amount: int) -> None:
    with db:  # the key is on disk before the payment is sent
        db.execute("insert or ignore into orders values (?, ?, ?, ?, null, null)", [key, payer, payee, amount])
    if db.execute("select payer, payee, amount from orders where key = ?", [key]).fetchone() != (payer, payee, amount):
        sys.exit(f"{key} is the key of another order")
    settle_orders("outcome is null and key != ?", key)
    # An accepted order is sent again too, since a restore may have lost it.
    if not settle_orders("key = ? and (outcome is null or outcome = 'accepted')", key):
        sys.exit(1)
    print(*db.execute("select key, outcome, detail from orders where key = ?", [key]).fetchone())


def settle_orders(which: str, *values: str) -> bool:
    """Sends the orders that a condition picks, and returns whether each got an outcome."""
    settled = True
    for key, payer, payee, amount, _, old_id in db.execute("select * from orders where " + which, values).fetchall():
        try:
            answer = send(m.Payment(key=key, from_=payer, to=payee, amount_minor=amount), old_id)
        except MeridianError as error:
            if error.unsettled or error.reason not in BAD_ORDER:
                print(f"{key} is not settled, and will be sent again: {error}", file=sys.stderr)
                if error.unsettled:
                    sys.exit(1)  # the next order would only wait as long
                settled = False
                continue
            answer = m.Answer(outcome=error.outcome, reason=error.reason)
        with db:
            db.execute("update orders set outcome = ?, detail = ? where key = ?", [answer.outcome, answer.id or answer.reason, key])
    return settled


def send(payment: m.Payment, old_id: str | None) -> m.Answer:
    """Pays an order. If a restore has lost its key, the id that it had tells it from others that look the same."""
    try:
        return ledger.pay(payment)
    except MeridianError as error:
        if not (old_id and error.problem and error.problem.matches):
            raise
        if not all(db.execute("select 1 from orders where detail = ?", [like.id]).fetchone() for like in error.problem.matches.newest):
            raise  # that may be this order, sent again just before a crash
    try:
        ledger.get_payment(m.GetPaymentRequest(id=old_id))
    except MeridianError as error:
        if error.reason != "lost":
            raise
        payment.allow_duplicate = True
        return ledger.pay(payment)
    return m.Answer(outcome="accepted", id=old_id)


def post(page: m.AccountFeedPage) -> None:
    with db:  # a page and its cursor are saved together, so each entry is posted once
        for undone in page.taken_back:
            db.execute("delete from postings where outpost = ? and number >= ?", [undone.outpost, undone.number])
        for e in page.entries:
            if e.state == "final" and e.accepted_at:
                accepted_at = datetime.fromisoformat(e.accepted_at).timestamp()
                for account, change in (e.from_, -e.amount_minor), (e.to, e.amount_minor):
                    db.execute("insert into postings values (?, ?, ?, ?, ?, ?)", [e.id, account, change, accepted_at, e.outpost, e.number])
        db.execute("replace into feed (rowid, cursor) values (1, ?)", [page.cursor])


def first_page_if_final(request: m.GetBooksRequest) -> m.Books | None:
    try:
        books = ledger.get_books(request)
    except MeridianError as error:
        if error.reason != "late_credit":
            raise
        print(f"Waiting for the books: {error}", file=sys.stderr)
        time.sleep(10)  # the credit is behind a backlog
        return None
    return books if books.coverage and books.coverage.final else None


def final_books(since: str | None, until: str) -> m.Books:
    """Waits until a period can't change, and gives all its pages as one."""
    request = m.GetBooksRequest(since=m.Bound(accepted_at=since) if since else None, until=m.Bound(accepted_at=until))
    while (books := first_page_if_final(request)) is None:
        time.sleep(0.5)
    while books.next_page:
        page = ledger.get_books(m.GetBooksRequest(page=books.next_page))
        books.accounts += page.accounts
        books.entries += page.entries
        books.next_page = page.next_page
    return books


def close(since: str | None = None) -> None:
    """Ends the day at the outpost's next second, compares the two sets of books, and prints that time."""
    settle_orders("outcome is null")
    cutoff = datetime.fromisoformat(ledger.get_status(m.GetStatusRequest()).clock or "").replace(microsecond=0) + timedelta(seconds=1)
    books = final_books(since, cutoff.isoformat())

    saved = db.execute("select cursor from feed").fetchone()
    request = m.AccountFeedRequest(all_accounts=True, cursor=saved[0] if saved else "", since=None if saved else m.Bound(position=1))
    feed = ledger.follow_account(request)
    post(next(feed))  # a day with no entries may still have taken some back
    for e in books.entries:
        while not db.execute("select 1 from postings where id = ?", [e.id]).fetchone():
            post(next(feed))
    # An order with no posting came after the cut-off, or was lost in a restore.
    if not settle_orders("outcome = 'accepted' and detail not in (select id from postings)"):
        sys.exit(1)

    for a in books.accounts:
        query = "select coalesce(sum(change), 0) from postings where account = ? and accepted_at < ?"
        (own,) = db.execute(query, [a.account, cutoff.timestamp()]).fetchone()
        if own != a.closing_minor:
            sys.exit(f"{a.account} closes with {own} here, and with {a.closing_minor} in the ledger")
    print(f"Reconciled {len(books.accounts)} accounts, which hold {sum(a.closing_minor for a in books.accounts)}.", file=sys.stderr)
    print(cutoff.isoformat())


match sys.argv[1:]:
    case ["pay", key, payer, payee, amount]:
        pay(key, payer, payee, int(amount))
    case ["close", *since] if len(since) < 2:
        close(*since)
    case _:
        sys.exit(__doc__)
