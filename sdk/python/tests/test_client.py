"""Tests of the installed package. sdk/sdk_test.go starts their network and their faulty proxy."""

import base64
import json
import multiprocessing
import os
import ssl
import subprocess
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer, ThreadingHTTPServer

from meridian_ledger import Client, MeridianError, new_key
from meridian_ledger import messages as m
from meridian_ledger._replica import Replica
from meridian_ledger._router import Router

REPLICAS, TOKEN, PROXY = os.environ["REPLICAS"].split(","), os.environ["TOKEN"], os.environ["TEST_PROXY_URL"]
OPENING = 100_000


def payment(payer, amount=1):
    return m.Payment(key=new_key(), from_=f"earth-1:{payer}", to="earth-1:100", amount_minor=amount, memo="Café 火")


def fault(action, address):
    subprocess.run([os.environ["MERIDIAN"], "fault", action, f"earth-1/{REPLICAS.index(address) + 1}"], check=True)


class FirstReplica(BaseHTTPRequestHandler):
    """Stands for an outpost's first replica. It is alone when first asked, and dies once it has named the others."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.located == 2:
            return
        answer = {}
        if self.path.endswith("/Locate"):
            answer = {"outpost": "earth-1", "outposts": [{"name": "earth-1", "replicas": REPLICAS if self.server.located else []}]}
            self.server.located += 1
        body = json.dumps(answer)
        head = f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        self.wfile.write((head + body).encode())


class Hinting(BaseHTTPRequestHandler):
    """A proxy that sends early hints before the first payment's answer, and holds that back. An answer's id is its key."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        key = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["key"]
        if key == "first":
            self.wfile.write(b"HTTP/1.1 103 Early Hints\r\n\r\n")
            time.sleep(0.3)
        body = json.dumps({"id": key})
        self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())


class ClientTest(unittest.TestCase):
    def connect(self, address=REPLICAS[0], token=TOKEN, ca_file=os.environ["TEST_PROXY_CA"]):
        return self.enterContext(Client(address, token, ca_file=ca_file, timeout=120))

    def available(self, account):
        return self.connect().get_balance(m.GetBalanceRequest(account=f"earth-1:{account}")).available_minor

    def fails(self, outcome, reason, call, *arguments):
        with self.assertRaises(MeridianError) as caught:
            call(*arguments)
        self.assertEqual((caught.exception.outcome, caught.exception.reason), (outcome, reason), caught.exception)
        return caught.exception

    def test_amounts_are_exact(self):
        client = self.connect()
        client.deposit(m.CashRequest(key=new_key(), account="earth-1:1", amount_minor=2**53 + 1))
        self.assertEqual(self.available(1), OPENING + 2**53 + 1)
        for amount in 12.5, 12.0, "12", True:
            self.assertRaises(TypeError, client.pay, payment(1, amount))
        self.assertEqual(uuid.UUID(new_key()).version, 7)

    def test_details_reach_the_payee_and_are_found(self):
        client, reference = self.connect(), new_key()[-12:]
        paid = client.pay(m.Payment(key=new_key(), from_="earth-1:9", to="earth-1:10", amount_minor=1, end_to_end_id=reference, remittance="März"))
        found = client.find_reference(m.FindReferenceRequest(account="earth-1:10", text=reference))
        self.assertEqual([(e.id, e.details, e.remittance) for e in found.entries], [(paid.id, "present", "März")])
        self.fails("invalid", "invalid_details", client.pay, m.Payment(key=new_key(), from_="earth-1:9", to="earth-1:10", amount_minor=1, uetr=reference))

    def test_a_credit_is_returned_with_its_reason(self):
        client = self.connect()
        back = client.return_payment(m.ReturnPaymentRequest(key=new_key(), id=client.pay(payment(20, 50)).id, reason="AM05"))
        self.assertEqual(client.get_payment(m.GetPaymentRequest(id=back.id)).entry.return_reason, "AM05")
        self.assertEqual(self.available(20), OPENING)

    def test_a_receipt_names_a_listed_key(self):
        client = self.connect()
        paid = client.pay(payment(11, 1250))
        signed = client.get_receipt(m.GetReceiptRequest(id=paid.id, wait="30s"))
        header, claims = (json.loads(base64.urlsafe_b64decode(part + "==")) for part in signed.jws.split(".")[:2])
        self.assertEqual((claims["id"], claims["amount_minor"], claims["state"]), (paid.id, "1250", signed.state))
        self.assertIn(header["kid"], [key["kid"] for key in json.loads(client.get_receipt_keys(m.GetReceiptKeysRequest()).jwks)["keys"]])
        self.assertEqual(len(client.get_checkpoint(m.GetCheckpointRequest()).hash), 64)

    def test_a_message_is_answered(self):
        document = """<FIToFICstmrCdtTrf xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr>
            <CdtTrfTxInf><PmtId><TxId>tx-1</TxId></PmtId><IntrBkSttlmAmt Ccy="XXX">0.50</IntrBkSttlmAmt>
            <DbtrAcct><Id><Othr><Id>earth-1:21</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>earth-1:100</Id></Othr></Id></CdtrAcct>
            </CdtTrfTxInf></FIToFICstmrCdtTrf>"""
        report = self.connect().submit_message(m.SubmitMessageRequest(document=document.encode()))
        self.assertIn(f"<ClrSysRef>{report.transactions[0].answer.id}<", report.document)
        self.assertEqual((report.status, self.available(21)), ("ACSC", OPENING - 50))

    def test_a_bank_has_a_position_and_a_booked_day(self):
        client = self.connect()
        client.issue_token(m.IssueTokenRequest(role="bank", bank="ares", accounts="30-30", deposit_limit_minor=0))
        client.get_payment(m.GetPaymentRequest(id=client.pay(payment(30, 70)).id, wait_for="final", wait="30s"))
        [bank] = [b for b in client.get_bank_settlement(m.GetSettlementRequest()).banks if b.bank == "ares"]
        self.assertEqual((bank.net_minor, bank.closing_minor), ("-70", OPENING - 70))
        day = client.close_day(m.CloseDayRequest(day=client.list_days(m.ListDaysRequest()).next_day))
        statement = client.get_statement(m.GetStatementRequest(account="earth-1:30", day=day.day))
        self.assertEqual((statement.day, statement.closing_minor), (day, OPENING - 70))
    def test_a_request_is_paid_once(self):
        client = self.connect()
        asked = client.request_payment(m.PaymentRequest(key=new_key(), payee="earth-1:100", payer="earth-1:22", amount_minor=50))
        self.assertEqual([r.entry.requested_minor for r in client.list_requests(m.ListRequestsRequest(account="earth-1:22")).requests], [50])
        client.pay_request(m.RequestAnswer(key=new_key(), id=asked.id))
        self.assertEqual(client.decline_request(m.RequestAnswer(key=new_key(), id=asked.id)).reason, "request_answered")
        self.assertEqual(self.available(22), OPENING - 50)

    def test_a_zero_that_is_given_is_sent(self):
        client = self.connect()
        client.limit_account(m.LimitAccountRequest(key=new_key(), account="earth-1:6", per_day_minor=0))
        self.assertEqual(client.pay(payment(6)).reason, "daily_limit")

    def test_errors_have_their_details(self):
        client, request = self.connect(), payment(2, OPENING + 1)
        self.assertEqual(client.pay(request).outcome, "refused")
        request.amount_minor = 1
        self.assertEqual(self.fails("invalid", "key_reused", client.pay, request).problem.first_answer.reason, "insufficient_funds")
        self.assertEqual(client.get_status(m.GetStatusRequest()).location.outpost, "earth-1")
        self.fails("invalid", "bad_token", self.connect(token="wrong").locate, m.LocateRequest())
        self.fails("invalid", "untrusted", self.connect(PROXY + "/any", ca_file=None).locate, m.LocateRequest())

    def test_what_the_vault_lacks_is_not_done(self):
        hasty = self.enterContext(Client(REPLICAS[0], TOKEN, timeout=6))
        cancellation = m.CancelPaymentRequest(payer="earth-1:1", key=new_key())
        for address in REPLICAS:
            fault("hang-vault", address)
        try:
            with self.assertRaises(MeridianError) as caught:
                hasty.cancel_payment(cancellation)
        finally:
            for address in REPLICAS:
                fault("mend-vault", address)
        self.assertTrue(caught.exception.unsettled)
        self.assertEqual(self.connect().cancel_payment(cancellation).vault, "stored")

    def test_a_token_that_revokes_itself_hears_what_the_vault_lacks(self):
        issued = self.connect().issue_token(m.IssueTokenRequest(role="operator"))
        for address in REPLICAS:
            fault("hang-vault", address)
            self.addCleanup(fault, "mend-vault", address)
        self.fails("unknown", "vault_pending", self.connect(token=issued.secret).revoke_token, m.RevokeTokenRequest(id=issued.token.id))

    def test_a_change_waits_for_a_second_person(self):
        ann, bo = (self.connect(token=self.connect().issue_token(m.IssueTokenRequest(role="operator", person=p)).secret) for p in ("ann", "bo"))
        asked = self.fails("invalid", "approval_needed", ann.set_four_eyes, m.SetFourEyesRequest()).problem.approval
        self.fails("invalid", "rejected", ann.approve, m.DecisionRequest(id=asked.id))
        bo.approve(m.DecisionRequest(id=asked.id))
        ann.set_four_eyes(m.SetFourEyesRequest(key=asked.key))
        records = bo.get_audit_trail(m.AuditTrailRequest(since=asked.asked_at)).records
        self.assertEqual([r.approver.person for r in records if r.event == "done" and r.approval == asked.id], ["bo"])

    def test_an_ended_certificate_is_refused(self):
        stolen, sound, ca_file = (os.environ["TEST_" + name] for name in ("STOLEN", "SOUND", "ROTATED_CA"))
        self.fails("invalid", "untrusted", self.connect("https://" + stolen, ca_file=ca_file).locate, m.LocateRequest())
        self.fails("invalid", "bad_token", self.connect("https://" + sound, ca_file=ca_file).locate, m.LocateRequest())

    def test_a_failed_leader_gives_way_to_the_replica_that_named_it(self):
        listed = [f"127.0.0.1:{n}" for n in range(1, 6)]
        router = Router(listed[4:], ssl.create_default_context(), pinned=False)
        router.learn(m.Location(outpost="earth-1", leader=listed[0], outposts=[m.LocationSite(name="earth-1", replicas=listed)]))
        for address in [listed[0], listed[4], *listed]:
            self.assertEqual(router.current.address, address)
            router.leave(router.current)

    def test_added_replicas_are_learned_before_they_are_needed(self):
        first = self.enterContext(HTTPServer(("127.0.0.1", 0), FirstReplica))
        first.located = 0
        threading.Thread(target=first.serve_forever).start()
        self.addCleanup(first.shutdown)
        client, end = self.connect(f"127.0.0.1:{first.server_port}"), time.monotonic() + 60
        while not client.get_status(m.GetStatusRequest()).replicas:
            self.assertLess(time.monotonic(), end, "the client knows only the first replica")
            time.sleep(0.1)

    def test_a_lost_answer_takes_effect_once(self):
        client = self.connect(PROXY + "/loses-an-answer")
        self.assertTrue(client.pay(payment(3)).replayed)
        self.assertEqual(self.available(3), OPENING - 1)
        client.issue_token(m.IssueTokenRequest(role="holder", account="earth-1:3"))
        self.assertEqual(len(client.list_tokens(m.ListTokensRequest(account="earth-1:3")).tokens), 1)

    def test_an_interim_response_gives_no_call_anothers_answer(self):
        proxy = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Hinting))
        threading.Thread(target=proxy.serve_forever).start()
        self.addCleanup(proxy.shutdown)
        replica = Replica(f"127.0.0.1:{proxy.server_port}", ssl.create_default_context())
        self.addCleanup(replica.close)
        for key in ("first", "second"):
            with self.subTest(key):
                self.assertEqual(replica.call("Pay", TOKEN, json.dumps({"key": key}).encode(), m.Answer, 60)[0].id, key)

    def test_a_refusal_after_a_lost_answer_is_unknown(self):
        self.fails("unknown", "forbidden", self.connect(PROXY + "/loses-then-forbids").pay, payment(4))
        self.assertEqual(self.available(4), OPENING - 1)

    def test_the_history_is_whole_or_fails(self):
        pages = self.connect().follow_history(m.HistoryRequest(until=m.Bound(position=50), limit=7))
        self.assertEqual([e.position for page in pages for e in page.entries], list(range(1, 51)))
        self.fails("invalid", "history_changed", list, self.connect(PROXY + "/changes-history").follow_history(m.HistoryRequest()))

    def test_a_forked_process_shares_no_connection(self):
        client = self.connect()
        self.reach_leader(client)
        feed = m.AccountFeedRequest(account="earth-1:9")
        feed.cursor, feed.wait = client.get_account_feed(feed).cursor, "1s"  # which leaves an idle connection

        def ask_and_leave():
            threading.Timer(0.3, os._exit, [0]).start()
            client.get_account_feed(feed)

        child = multiprocessing.get_context("fork").Process(target=ask_and_leave)
        child.start()
        child.join()
        self.assertEqual((child.exitcode, client.pay(payment(8)).outcome), (0, "accepted"))

    def test_a_fork_copies_no_lock_that_is_held(self):
        client = self.connect()
        child = multiprocessing.get_context("fork").Process(target=client.locate, args=[m.LocateRequest()])
        with client._router._lock:  # as another thread holds it for a moment in each call
            child.start()
        self.addCleanup(child.kill)
        child.join(60)
        self.assertEqual(child.exitcode, 0)

    def reach_leader(self, client, other_than=None):
        while (leader := client.locate(m.LocateRequest()).leader) != client.address or leader == other_than:
            client.pay(payment(7, OPENING + 1))
        return leader

    def test_payments_and_a_feed_outlast_their_leaders(self):
        leader = self.reach_leader(self.connect())
        client, stop = self.connect(next(address for address in REPLICAS if address != leader)), threading.Event()
        start = next(client.follow_account(m.AccountFeedRequest(all_accounts=True)))
        self.assertEqual(start.entries, [])

        def keep_paying():
            paid = []
            while not stop.wait(0.02):
                paid.append(client.pay(payment(5)).id)
            return paid

        def follow(cursor, last_amount):
            seen = []
            for page in client.follow_account(m.AccountFeedRequest(all_accounts=True, cursor=cursor)):
                seen += [e for e in page.entries if e.state == "final" and e.from_ == "earth-1:5"]
                if any(e.amount_minor == last_amount for e in seen):
                    return [e.id for e in seen], page.cursor

        with ThreadPoolExecutor(4) as pool, client:  # closing the client ends the threads if the test fails
            feed, payers = pool.submit(follow, start.cursor, 2), [pool.submit(keep_paying) for _ in range(3)]
            paid = []
            for action, undo in ("pause", "resume"), ("kill", "restart"):
                leader = self.reach_leader(client)
                fault(action, leader)
                paid.append(client.pay(payment(5)).id)
                self.reach_leader(client, other_than=leader)
                fault(undo, leader)
            paid.append(client.pay(payment(5, 2)).id)
            stop.set()
            paid += [each for payer in payers for each in payer.result()]
            seen, cursor = feed.result()
            paid.append(client.pay(payment(5, 3)).id)
            self.assertCountEqual(seen + follow(cursor, 3)[0], paid)
        self.assertEqual(self.available(5), OPENING - len(paid) - 3)


if __name__ == "__main__":
    unittest.main()
