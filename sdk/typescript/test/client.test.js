// Tests of the installed package. sdk/sdk_test.go starts their network and their faulty proxy.
import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { env } from "node:process";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { create, toBinary } from "@bufbuild/protobuf";
import { createLocalJWKSet, jwtVerify } from "jose";
import { createClient, LocationSchema, MeridianError, newKey } from "meridian-ledger";

const replicas = env.REPLICAS.split(",");
const proxy = env.TEST_PROXY_URL;
const opening = 100_000n;

const connect = (address = replicas[0], config = {}) =>
  createClient({ addresses: [address], token: env.TOKEN, ca: readFileSync(env.TEST_PROXY_CA, "utf8"), timeoutMs: 120_000, ...config });
const payment = (payer, amountMinor = 1n) => ({ key: newKey(), from: `earth-1:${payer}`, to: "earth-1:100", amountMinor, memo: "Café 火" });
const available = async (account) => (await connect().getBalance({ account: `earth-1:${account}` })).availableMinor;
const fault = (action, address) => promisify(execFile)(env.MERIDIAN, ["fault", action, `earth-1/${replicas.indexOf(address) + 1}`]);

async function entriesOf(pages) {
  const entries = [];
  for await (const page of pages) entries.push(...page.entries);
  return entries;
}

async function reachLeader(client, otherThan) {
  while ((await client.locate({})).leader !== client.address || client.address === otherThan) await client.pay(payment(7, opening + 1n));
  return client.address;
}

test("amounts are exact", async () => {
  const client = connect();
  await client.deposit({ key: newKey(), account: "earth-1:1", amountMinor: 2n ** 53n + 1n });
  assert.equal(await available(1), opening + 2n ** 53n + 1n);
  for (const amount of [12.5, 2n ** 64n + 1n]) {
    await assert.rejects(client.pay(payment(1, amount)), (error) => !(error instanceof MeridianError));
  }
  assert.match(newKey(), /^\w{8}-\w{4}-7\w{3}-[89ab]\w{3}-\w{12}$/);
});

test("details reach the payee, and are found", async () => {
  const client = connect(), reference = newKey().slice(-12), money = { from: "earth-1:9", to: "earth-1:10", amountMinor: 1n };
  const paid = await client.pay({ ...money, key: newKey(), endToEndId: reference, remittance: "März" });
  const { entries } = await client.findReference({ account: "earth-1:10", text: reference });
  assert.deepEqual(entries.map((e) => [e.id, e.details, e.remittance]), [[paid.id, "present", "März"]]);
  await assert.rejects(client.pay({ ...money, key: newKey(), uetr: reference }), { reason: "invalid_details" });
});

test("a stock library checks a receipt and a checkpoint", async () => {
  const client = connect(), paid = await client.pay(payment(11, 1250n));
  const { jws } = await client.getReceipt({ id: paid.id, wait: { seconds: 30n } });
  const keys = createLocalJWKSet(JSON.parse((await client.getReceiptKeys({})).jwks));
  const asReceipt = { typ: "meridian-receipt+jwt", issuer: "earth-1", algorithms: ["EdDSA"] };
  const { payload } = await jwtVerify(jws, keys, asReceipt);
  assert.deepEqual([payload.id, payload.to, payload.amount_minor, payload.memo], [paid.id, "earth-1:100", "1250", "Café 火"]);
  const [header, , signature] = jws.split("."), dearer = Buffer.from(JSON.stringify({ ...payload, amount_minor: "9999" })).toString("base64url");
  await assert.rejects(jwtVerify(`${header}.${dearer}.${signature}`, keys), { code: "ERR_JWS_SIGNATURE_VERIFICATION_FAILED" });

  const checkpoint = await client.getCheckpoint({});
  assert.equal((await jwtVerify(checkpoint.jws, keys, { typ: "meridian-checkpoint+jwt" })).payload.hash, (await client.getHash({ position: checkpoint.position })).hash);
  await assert.rejects(jwtVerify(checkpoint.jws, keys, asReceipt), { claim: "typ" });
});

test("a field that would be dropped or changed is refused", async () => {
  const client = connect();
  const { id } = await client.pay(payment(8, 50n));
  for (const slip of [{ amount_minor: 1n }, { amountMinor: null }, { amountMinor: 2 ** 53 }, { key: {} }]) {
    await assert.rejects(client.refund({ key: newKey(), id, ...slip }), TypeError);
  }
  await assert.rejects(client.payBatch({ payments: [{ ...payment(8), payee_name: "Another" }] }), /payments\[0\]\.payee_name/);
  await assert.rejects(client.payDated({ payment: payment(8), releaseAt: new Date() }), TypeError);
  await assert.rejects(client.limitAccount({ key: newKey(), account: "earth-1:8", limit: { case: "per_day_minor", value: 0n } }), TypeError);
  await assert.rejects(client.followAccount({ account: "earth-1:8", since: { position: 1n } }).next(), TypeError);
  await assert.rejects(client.followHistory({ since: { position: 2n } }).next(), TypeError);
  assert.equal(await available(8), opening - 50n);
  await client.refund({ key: newKey(), id, amountMinor: 20n, memo: undefined });
  await client.limitAccount({ key: newKey(), account: "earth-1:8", limit: { case: "perDayMinor", value: 0n } });
  assert.equal((await client.pay(payment(8))).reason, "daily_limit");
  assert.equal(await available(8), opening - 30n);
});

test("a credit is returned with its reason", async () => {
  const client = connect();
  const { id } = await client.pay(payment(20, 50n));
  const back = await client.returnPayment({ key: newKey(), id, reason: "AM05" });
  assert.equal((await client.getPayment({ id: back.id })).entry.returnReason, "AM05");
  assert.equal(await available(20), opening);
});

test("a message is answered", async () => {
  const document = `<FIToFICstmrCdtTrf xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><GrpHdr><NbOfTxs>1</NbOfTxs></GrpHdr>
    <CdtTrfTxInf><PmtId><TxId>tx-1</TxId></PmtId><IntrBkSttlmAmt Ccy="XXX">0.50</IntrBkSttlmAmt>
    <DbtrAcct><Id><Othr><Id>earth-1:21</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>earth-1:100</Id></Othr></Id></CdtrAcct>
    </CdtTrfTxInf></FIToFICstmrCdtTrf>`;
  const report = await connect().submitMessage({ document: Uint8Array.from(document, (c) => c.charCodeAt(0)) });
  assert.ok(report.document.includes(`<ClrSysRef>${report.transactions[0].answer.id}<`));
  assert.deepEqual([report.status, await available(21)], ["ACSC", opening - 50n]);
});

test("a request is paid once", async () => {
  const client = connect();
  const { id } = await client.requestPayment({ key: newKey(), payee: "earth-1:100", payer: "earth-1:22", amountMinor: 50n });
  assert.deepEqual((await client.listRequests({ account: "earth-1:22" })).requests.map((r) => r.entry.requestedMinor), [50n]);
  await client.payRequest({ key: newKey(), id });
  assert.equal((await client.declineRequest({ key: newKey(), id })).reason, "request_answered");
  assert.equal(await available(22), opening - 50n);
});

test("what the vault lacks is not done", async () => {
  const cancellation = { payer: "earth-1:1", key: newKey() };
  for (const address of replicas) await fault("hang-vault", address);
  const hasty = connect(replicas[0], { timeoutMs: 6000 });
  const error = await hasty.cancelPayment(cancellation).catch((thrown) => thrown);
  for (const address of replicas) await fault("mend-vault", address);
  assert.equal(error.unsettled, true);
  assert.equal((await connect().cancelPayment(cancellation)).vault, "stored");
});

test("a change waits for a second person", async () => {
  const hire = async (person) => connect(replicas[0], { token: (await connect().issueToken({ role: "operator", person })).secret });
  const [ann, bo] = [await hire("ann"), await hire("bo")];
  const error = await ann.setFourEyes({}).catch((thrown) => thrown);
  assert.deepEqual([error.outcome, error.reason], ["invalid", "approval_needed"]);
  const { id, key, askedAt } = error.problem.approval;
  await assert.rejects(ann.approve({ id }), { reason: "rejected" });
  await bo.approve({ id });
  await ann.setFourEyes({ key });
  const { records } = await bo.getAuditTrail({ since: askedAt });
  assert.deepEqual(records.filter((r) => r.event === "done" && r.approval === id).map((r) => r.approver.person), ["bo"]);
});

test("a token that revokes itself hears what the vault lacks", async () => {
  const { secret, token } = await connect().issueToken({ role: "operator" });
  for (const address of replicas) await fault("hang-vault", address);
  const error = await connect(replicas[0], { token: secret }).revokeToken({ id: token.id }).catch((thrown) => thrown);
  for (const address of replicas) await fault("mend-vault", address);
  assert.deepEqual([error.outcome, error.reason], ["unknown", "vault_pending"]);
});

test("a failed leader gives way to the replica that named it", async () => {
  const { Router } = await import("./node_modules/meridian-ledger/dist/router.js");
  const listed = [1, 2, 3, 4, 5].map((n) => `127.0.0.1:${n}`);
  const router = new Router([listed[4]], false);
  router.learn({ outpost: "earth-1", leader: listed[0], outposts: [{ name: "earth-1", replicas: listed }] });
  assert.equal(router.current.address, listed[0]);
  router.leave(router.current);
  assert.equal(router.current.address, listed[4]);
  const tried = listed.map(() => (router.leave(router.current), router.current.address));
  assert.deepEqual(tried, listed);
});

test("added replicas are learned before they are needed", async (t) => {
  // This stands for an outpost's first replica. It is alone when first asked, and dies once it has named the others.
  let located = 0;
  const first = createServer((request, response) => {
    if (located === 2) return request.socket.destroy();
    const answer = request.url.endsWith("/Locate") ? { outpost: "earth-1", outposts: [{ name: "earth-1", replicas: located++ ? replicas : [] }] } : {};
    response.setHeader("Content-Type", "application/proto").end(toBinary(LocationSchema, create(LocationSchema, answer)));
  }).listen(0, "127.0.0.1");
  t.after(() => first.close());
  await once(first, "listening");
  const client = connect(`127.0.0.1:${first.address().port}`);
  for (const end = Date.now() + 60_000; (await client.getStatus({})).replicas.length === 0; await setTimeout(100)) {
    assert.ok(Date.now() < end, "the client knows only the first replica");
  }
});

test("a signal ends a call that waits for the list of replicas", async (t) => {
  const stop = new globalThis.AbortController();
  let locating;
  const silent = createServer((request) => {
    locating = request.socket;
    stop.abort();
  }).listen(0, "127.0.0.1");
  t.after(() => silent.close().closeAllConnections());
  await once(silent, "listening");
  const address = `127.0.0.1:${silent.address().port}`;
  const client = connect(address, { addresses: [address, replicas[0]] });
  await assert.rejects(client.getStatus({}, { signal: stop.signal }), MeridianError);
  assert.ok(locating);
  assert.equal(client.address, address, "it waited until the replica was given up");
});

test("errors have their details", async () => {
  const client = connect();
  const request = payment(2, opening + 1n);
  assert.equal((await client.pay(request)).outcome, "refused");
  const error = await client.pay({ ...request, amountMinor: 1n }).catch((thrown) => thrown);
  assert.deepEqual([error.outcome, error.reason, error.problem.firstAnswer.reason], ["invalid", "key_reused", "insufficient_funds"]);
  await assert.rejects(connect(replicas[0], { token: "wrong" }).locate({}), { outcome: "invalid", reason: "bad_token" });
  await assert.rejects(connect(`${proxy}/any`, { ca: undefined }).locate({}), { outcome: "invalid", reason: "untrusted" });
});

test("a lost answer takes effect once", async () => {
  const client = connect(`${proxy}/loses-an-answer`);
  assert.ok((await client.pay(payment(3))).replayed);
  assert.equal(await available(3), opening - 1n);
  await client.issueToken({ role: "holder", account: "earth-1:3" });
  assert.equal((await client.listTokens({ account: "earth-1:3" })).tokens.length, 1);
});

test("a refusal after a lost answer is unknown", async () => {
  await assert.rejects(connect(`${proxy}/loses-then-forbids`).pay(payment(4)), { outcome: "unknown", reason: "forbidden" });
  assert.equal(await available(4), opening - 1n);
});

test("the history is whole, or fails", async () => {
  const entries = await entriesOf(connect().followHistory({ until: { at: { case: "position", value: 50n } }, limit: 7 }));
  assert.deepEqual(entries.map((e) => Number(e.position)), Array.from({ length: 50 }, (_, i) => i + 1));
  await assert.rejects(entriesOf(connect(`${proxy}/changes-history`).followHistory({})), { reason: "history_changed" });
});

test("a signal ends a feed", async () => {
  assert.deepEqual(await entriesOf(connect().followAccount({ account: "earth-1:6" }, { signal: globalThis.AbortSignal.timeout(100) })), []);
});

test("payments and a feed outlast their leaders", async ({ signal }) => {
  const first = await reachLeader(connect());
  const client = connect(replicas.find((address) => address !== first));
  const { value: start } = await client.followAccount({ allAccounts: true }).next();
  assert.deepEqual(start.entries, []);

  const paid = [];
  const seen = [];
  let stopped = false;
  const pay = async (amount) => paid.push((await client.pay(payment(5, amount), { signal })).id);
  async function keepPaying() {
    while (!stopped) await Promise.all([pay(), setTimeout(20)]);
  }
  async function follow(cursor, lastAmount) {
    for await (const page of client.followAccount({ allAccounts: true, cursor }, { signal })) {
      seen.push(...page.entries.filter((e) => e.state === "final" && e.from === "earth-1:5"));
      if (seen.some((e) => e.amountMinor === lastAmount)) return page.cursor;
    }
  }

  const feed = follow(start.cursor, 2n);
  const payers = Promise.all([keepPaying(), keepPaying(), keepPaying()]);
  for (const [action, undo] of [["pause", "resume"], ["kill", "restart"]]) {
    const leader = await reachLeader(client);
    await fault(action, leader);
    await pay();
    await reachLeader(client, leader);
    await fault(undo, leader);
  }
  await pay(2n);
  stopped = true;
  const [cursor] = await Promise.all([feed, payers]);
  await pay(3n);
  await follow(cursor, 3n);
  assert.deepEqual(seen.map((e) => e.id).sort(), paid.sort());
  assert.equal(await available(5), opening - BigInt(paid.length) - 3n);
});

test("a bank has a position and a booked day", async () => {
  const client = connect();
  await client.issueToken({ role: "bank", bank: "ares", accounts: "30-30", depositLimitMinor: 0n });
  await client.getPayment({ id: (await client.pay(payment(30, 70n))).id, waitFor: "final", wait: { seconds: 30n } });
  const bank = (await client.getBankSettlement({})).banks.find((b) => b.bank === "ares");
  assert.deepEqual([bank.netMinor, bank.closingMinor], ["-70", opening - 70n]);
  const day = await client.closeDay({ day: (await client.listDays({})).nextDay });
  const statement = await client.getStatement({ account: "earth-1:30", day: day.day });
  assert.deepEqual([statement.day.id, statement.closingMinor], [day.id, opening - 70n]);
});

test("an ended certificate is refused", async () => {
  const ca = readFileSync(env.TEST_ROTATED_CA, "utf8");
  await assert.rejects(connect(`https://${env.TEST_STOLEN}`, { ca }).locate({}), { outcome: "invalid", reason: "untrusted" });
  await assert.rejects(connect(`https://${env.TEST_SOUND}`, { ca }).locate({}), { outcome: "invalid", reason: "bad_token" });
});
