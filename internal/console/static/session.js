// A token, and the way to whichever of the outpost's replicas answers.

import { allowDirect, fetchFrom, findRoutes } from "./routes.js";
import { instant, list, seconds } from "./words.js";

// A call has this long, beyond the round trips that it takes to connect to a replica and ask.
const CALL_MS = 6000, ROUND_TRIPS = 4;
// This is the limit while no replica has answered, so that the round trip is not known.
const FIRST_CALL_MS = 30000;
// After the first answer to a round of status, the others have this long. A paused replica delays each round by as much.
const STATUS_MS = 1500;
const TIMED_ROUNDS = 3;
const FAULT_MS = 60000;
// The version of a token that is only the code of a sign-in link.
const LINK_VERSION = 2;
const UNAUTHENTICATED = 401, MISDIRECTED = 421;
const ABOUT_THE_REQUEST = [400, 403, 409];

// A Failure's status is the HTTP status, or 0 if there was no answer. The API starts a message
// with its reason, and gives the rest in a Problem.
export class Failure extends Error {
  constructor(status, message, problem = {}) {
    const [, reason, words] = /^(?:([a-z_]+): )?(.*)$/s.exec(message);
    super(words);
    this.status = status;
    this.reason = reason;
    this.matches = problem.matches?.newest ?? [];
    this.keyMayBeLost = problem.key_may_be_lost;
    this.approval = problem.approval;
    this.retryAfter = seconds(problem.retry_after);
  }

  // transient says that another replica, or a later try, may do better.
  get transient() {
    return this.status === 0 || this.status >= 500;
  }

  // doubtful says that the call may have taken effect. A browser sends a request again by itself if its connection
  // breaks, and shows only the last answer. So that proves nothing, unless every copy must have got the same.
  get doubtful() {
    return !this.reason || !ABOUT_THE_REQUEST.includes(this.status);
  }
}

// claimsOf reads a token without checking it. It decides what to offer, and grants nothing.
function claimsOf(token) {
  try {
    const [, payload] = /^[\w-]+\.([\w-]+)\.[\w-]+$/.exec(token);
    return JSON.parse(atob(payload.replaceAll("-", "+").replaceAll("_", "/")));
  } catch {
    throw new Failure(UNAUTHENTICATED, "That is not a token, or it is cut short.");
  }
}

const procedure = (name) => `/meridian.v1.Ledger/${name}`;

let others;

// otherReplicas gives the origins of the outpost's other replicas, or none while that is not known. The page
// asks as it loads, so that someone can still sign in after the replica that served it has died. A session keeps the list up to date.
export function otherReplicas() {
  others ??= fetch("/console/other-replicas", { signal: AbortSignal.timeout(FIRST_CALL_MS) }).then(async (response) => {
    const origins = await response.json();
    allowDirect(origins);
    return origins;
  }).catch(() => {
    others = undefined;
    return [];
  });
  return others;
}

// Only the leader knows the links, and a deposed one has an earlier term.
const authority = (s) => Number(s.replica.term) * 4 + (s.replica.role === "leader" ? 2 : 0) + (s.has_majority ? 1 : 0);

export class Session {
  #token;
  #origins;
  // The address of the replica that served the page, if that is known.
  #own;
  // Those that answered the last round of status, best first.
  #live = [];
  // How long the first answer took, in the last few rounds of status.
  #times = [];
  #end = new AbortController();
  // By origin. Each is aborted once that replica misses a round of status that another answers.
  #answering = new Map();
  // ended is aborted on signing out, or once the token is no longer good, which failure then explains.
  ended = this.#end.signal;
  failure;
  // What the page needs of the network file, and the best answer to the last round of status.
  chart;
  lastStatus;

  constructor(token) {
    this.#token = token;
    this.claims = claimsOf(token);
  }

  // end stops all calls, so that a payment which is still being checked is not sent.
  end(failure) {
    this.#token = undefined;
    this.failure ??= failure;
    this.#end.abort();
  }

  // These three are as of the last status, which the page waits for before it shows anything.
  get home() {
    return this.lastStatus.location.outpost;
  }

  get outposts() {
    return this.lastStatus.location.outposts.map((o) => o.name);
  }

  get now() {
    return instant(this.lastStatus.clock);
  }

  // roundTrip is the connection's, in milliseconds. One slow answer doesn't raise it.
  get roundTrip() {
    return this.#times.length ? Math.min(...this.#times) : 0;
  }

  get #callLimit() {
    return CALL_MS + ROUND_TRIPS * this.roundTrip;
  }

  async #send(origin, path, body, limit, signal = this.ended) {
    let response, answer;
    try {
      response = await fetchFrom(origin, path, {
        method: body ? "POST" : "GET",
        headers: { Authorization: `Bearer ${this.#token}`, "Content-Type": "application/json" },
        body: body && JSON.stringify(body),
        signal: AbortSignal.any([AbortSignal.timeout(Math.ceil(limit)), this.ended, signal]),
      });
      if (response.headers.get("Content-Type")?.startsWith("application/json")) answer = await response.json();
    } catch {
      throw new Failure(0, "The outpost does not answer.");
    }
    if (response.ok && answer) return answer;
    const message = answer?.message ?? `Something between here and the outpost answered with the status ${response.status}.`;
    // A proxy's page of errors, even a 503, doesn't prove that the replica behind it did nothing.
    const fromProxy = !answer && (response.ok || response.status >= 500);
    throw new Failure(fromProxy ? 0 : response.status, message, answer?.details?.[0].debug);
  }

  #fail(failures) {
    // An error from a replica that answered is more useful than one from a replica that was silent.
    const failure = failures.findLast((f) => !f.transient) ?? failures.find((f) => f.status !== 0) ?? failures[0];
    if (failure.status === UNAUTHENTICATED) this.end(failure);
    if (failure.reason === "halted" && this.lastStatus?.outposts.find((o) => o.name === this.home).membership?.state === "joining") failure.reason = "joining";
    throw failure;
  }

  // #first asks one replica after another, for as long as goOn(failure) says so.
  async #first(path, body, limit, goOn, signalOf) {
    const failures = [];
    for (const origin of this.#live.length ? this.#live : this.#origins) {
      try {
        return await this.#send(origin, path, body, limit, signalOf?.(origin));
      } catch (failure) {
        failures.push(failure);
        if (!goOn(failure)) break;
      }
    }
    return this.#fail(failures);
  }

  // call may send a request several times, and tells onFailure of each attempt that fails.
  call(name, request, onFailure = (_failure) => {}) {
    return this.#first(procedure(name), request, this.#callLimit, (failure) => {
      onFailure(failure);
      // During an upgrade, a replica on the last release calls a new field malformed.
      return failure.reason === "malformed" || (failure.transient && failure.reason !== "rate_limited");
    });
  }

  // signIn trades the code of a link for its token, which the outpost gives only once.
  async signIn() {
    if (this.claims.v !== LINK_VERSION) {
      throw new Error("That link holds a token, which anyone could now take from this browser's history. Ask an operator to withdraw it, and for a link that works once.");
    }
    // The link's own replica may be cut off from the others.
    this.#origins = [location.origin, ...await otherReplicas()];
    return (await this.#first(procedure("SignIn"), {}, FIRST_CALL_MS, (failure) => failure.transient)).secret;
  }

  // #readChart takes the first chart that comes and is wanted.
  async #readChart(origins, limit, wanted = (_chart) => true) {
    const read = async (origin) => {
      const chart = await this.#send(origin, "/signed-in/chart", undefined, limit);
      this.#own ??= chart.addresses[origin === location.origin ? chart.slot : chart.origins.indexOf(location.origin)];
      if (!wanted(chart)) throw new Failure(0, "The replica's list of the others is out of date.");
      return chart;
    };
    this.chart = await Promise.any(origins.map(read)).catch(({ errors }) => this.#fail(errors));
  }

  // These are the outpost's replicas, as of the last status.
  get #addresses() {
    return this.lastStatus?.location.outposts.find((o) => o.name === this.home).replicas ?? this.chart.addresses;
  }

  // #followReplicas works out whom to call. An address that a replica has left is called no more, since it may be anyone's.
  async #followReplicas() {
    const now = this.#addresses, charted = (chart) => now.every((address) => chart.addresses.includes(address));
    if (!charted(this.chart) && this.#live.length) await this.#readChart(this.#live, this.#callLimit, charted).catch(() => {}); // the next round tries again
    const { origins, addresses } = this.chart;
    const elsewhere = origins.filter((origin, i) => origin !== location.origin && addresses[i] !== this.#own && now.includes(addresses[i]));
    others = Promise.resolve(elsewhere);
    findRoutes(elsewhere, this.#live);
    // The page's own replica is reached as the page was, which may be through a tunnel that has followed it.
    const own = now.includes(this.#own) || !this.#live.length || this.#live.includes(location.origin);
    this.#origins = own ? [location.origin, ...elsewhere] : elsewhere;
  }

  // status asks every replica, and gives the answer of the one that knows best.
  async status() {
    if (!this.chart) await this.#readChart([location.origin, ...await otherReplicas()], FIRST_CALL_MS);
    if (!this.#live.length) await this.#followReplicas();
    const results = await this.#askAll();
    // A replica that is cut off goes on answering, since it can't learn of a revocation.
    const revoked = results.find((r) => r.reason?.reason === "token_revoked");
    if (revoked) this.#fail([revoked.reason]);
    const answers = results.flatMap((r) => r.value ?? []).sort((a, b) => authority(b.status) - authority(a.status));
    this.#live = answers.map((a) => a.origin);
    if (!answers.length) {
      const added = this.#addresses.filter((address) => !this.chart.addresses.includes(address));
      const moved = added.length ? [new Failure(0, `The outpost does not answer here. It also has a page at ${list(added)}.`)] : [];
      this.#fail([...moved, ...results.map((r) => r.reason)]);
    }
    for (const origin of this.#origins) {
      const was = this.#answering.get(origin);
      if (!this.#live.includes(origin)) was?.abort();
      else if (!was || was.signal.aborted) this.#answering.set(origin, new AbortController());
    }
    this.lastStatus = answers[0].status;
    await this.#followReplicas(); // now, since the replica that has told of a new one may be about to go
    return this.lastStatus;
  }

  // #askAll gives the results of a round of status that came in time. A late call is left to run, so that its connection is there for the next.
  async #askAll() {
    const results = [], began = performance.now(), limit = this.#live.length ? this.#callLimit : FIRST_CALL_MS;
    const calls = this.#origins.map(async (origin) => ({ origin, status: await this.#send(origin, procedure("GetStatus"), {}, limit) }));
    const all = Promise.all(calls.map((call, slot) => call.then((value) => ({ value }), (reason) => ({ reason })).then((result) => { results[slot] = result; })));
    const answered = await Promise.any(calls).catch(() => undefined);
    if (answered) this.#times = [...this.#times, performance.now() - began].slice(-TIMED_ROUNDS);
    await Promise.race([all, new Promise((resolve) => setTimeout(resolve, STATUS_MS))]);
    return results.filter(Boolean);
  }

  faults() {
    return this.#first("/operator/faults", undefined, this.#callLimit, (failure) => failure.status === 0);
  }

  // A fault is safe to repeat, since no kill costs a majority unless the request accepts that.
  // It may rightly take long, so it is given up when its replica stops answering.
  fault(request) {
    return this.#first("/operator/faults", request, FAULT_MS, (failure) => [0, MISDIRECTED].includes(failure.status),
      (origin) => this.#answering.get(origin)?.signal);
  }
}
