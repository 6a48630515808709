import { setTimeout } from "node:timers/promises";
import { create, type DescMessage, type DescMethodUnary, fromBinary, type MessageInitShape, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { type Duration, durationMs, MethodOptions_IdempotencyLevel as Idempotency } from "@bufbuild/protobuf/wkt";
import type { Transport, UnaryResponse } from "@connectrpc/connect";
import { errorOf, MeridianError } from "./error.js";
import { requireExact } from "./exact.js";
import { Failures } from "./failures.js";
import { Ledger } from "./gen/index.js";
import { newKey } from "./keys.js";
import { type Replica, Router } from "./router.js";

/** How to reach an outpost. */
export interface Config {
  /** Replicas of one outpost, as host:port or as URLs. One is enough. */
  addresses: string[];
  token: string;
  /** The text of the outpost's root certificate, such as mars.ca.crt. */
  ca?: string;
  /** How long a call is repeated, beyond any time that it asks to wait. The default is 30 seconds. */
  timeoutMs?: number;
  /** Keeps the client to the given addresses, in place of looking for the leader. */
  pinned?: boolean;
}

// An attempt is given up after firstPatienceMs, and the next gets twice as long, since a slow line looks like a paused replica from here.
const firstPatienceMs = 2000;
const minBackoffMs = 4;
export const maxBackoffMs = 200;
const maxWaitMs = 30_000;
// A replica waits two seconds for its vault, and an attempt that is cut short would hide the reason.
const vaultWaitMs = 3000;
const vaultPending = "it is in force, but the outpost's vault doesn't have it yet, so losing the outpost's disks would undo it";

/** Waits for work that other calls share, or until the signal. The work goes on. */
function untilSignal(work: Promise<void>, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    const stop = () => {
      resolve();
    };
    signal?.addEventListener("abort", stop);
    void work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", stop));
  });
}

/** Waits for a time, or until the signal. */
export async function pause(ms: number, signal?: AbortSignal): Promise<void> {
  await setTimeout(ms, undefined, { signal }).catch(() => undefined);
}

/** How long the server may hold a call. */
function holdMs({ wait, waitFor }: { $typeName: string; wait?: Duration; waitFor?: string }): number {
  if (!wait) {
    return waitFor ? maxWaitMs : 0;
  }
  return Math.min(Math.max(durationMs(wait), 0), maxWaitMs);
}

/** Copies a request, so that all its attempts are the same. It throws if a field can't be sent exactly. */
function freeze<I extends DescMessage>(method: DescMethodUnary<I>, input: MessageInitShape<I>): MessageShape<I> {
  requireExact(method.input, input, "request");
  const request = fromBinary(method.input, toBinary(method.input, create(method.input, input)));
  // A call with an outcome needs a key that its caller has kept. Any other needs one only so that its attempts take effect once.
  if ("key" in request && request.key === "" && !("outcome" in method.output.field)) {
    request.key = newKey();
  }
  return request;
}

/** Puts retries and failover under every generated call. */
export class Failover implements Transport {
  readonly router: Router;
  readonly #token: string;
  readonly #timeoutMs: number;
  #locating?: Promise<void>;

  constructor(config: Config) {
    this.router = new Router(config.addresses, config.pinned ?? false, config.ca);
    this.#token = config.token.trim();
    this.#timeoutMs = config.timeoutMs ?? 30_000;
    if (!/^[!-~]+$/.test(this.#token)) {
      throw new TypeError("a token is one word of printable ASCII");
    }
  }

  stream(): never {
    throw new TypeError("a stream would not survive a failover; use followAccount or followHistory");
  }

  async unary<I extends DescMessage, O extends DescMessage>(
    method: DescMethodUnary<I, O>,
    signal: AbortSignal | undefined,
    timeoutMs: number | undefined,
    headers: HeadersInit | undefined,
    input: MessageInitShape<I>,
  ): Promise<UnaryResponse<I, O>> {
    const request = freeze(method, input);
    const hold = holdMs(request);
    const deadline = performance.now() + (timeoutMs ?? this.#timeoutMs + hold);
    const left = () => (signal?.aborted ? 0 : deadline - performance.now());
    const failures = new Failures(method.idempotency === Idempotency.IDEMPOTENCY_UNKNOWN);
    // A token that revokes itself gets only one answer.
    let patience = firstPatienceMs + (method.name === Ledger.method.revokeToken.name ? vaultWaitMs : 0);
    for (let backoff = minBackoffMs; left() > 0; backoff = Math.min(2 * backoff, maxBackoffMs)) {
      if (this.router.shouldLocate()) {
        await untilSignal((this.#locating ??= this.#locate(Math.min(patience, left() / 2))), signal);
        if (left() <= 0) break;
      }
      const replica = this.router.current;
      const start = performance.now();
      try {
        const response = await this.#attempt(replica, method, request, Math.min(patience + hold, left()), signal, headers);
        this.router.follow(response.header.get("Meridian-Leader"));
        if ((response.message as { vault?: unknown }).vault === "pending") throw new MeridianError("unknown", "vault_pending", vaultPending);
        return response;
      } catch (thrown) {
        const error = thrown instanceof MeridianError ? thrown : errorOf(thrown, replica.address);
        if (failures.add(error, replica, this.router.replicas) || signal?.aborted) break;
        if (error.reason === "vault_pending" && left() < vaultWaitMs) break;
        if (hold > 0 || !["rate_limited", "overloaded", "disk_full"].includes(error.reason)) this.router.leave(replica);
        if (performance.now() - start > hold + patience / 2) patience *= 2;
        const wait = (backoff * (1 + Math.random())) / 2 + (error.problem?.retryAfter ? durationMs(error.problem.retryAfter) : 0);
        if (wait >= left()) break;
        await pause(wait, signal);
      }
    }
    throw failures.error();
  }

  #attempt<I extends DescMessage, O extends DescMessage>(
    replica: Replica,
    method: DescMethodUnary<I, O>,
    request: MessageShape<I>,
    ms: number,
    signal?: AbortSignal,
    extra?: HeadersInit,
  ): Promise<UnaryResponse<I, O>> {
    const headers = new Headers(extra);
    headers.set("Authorization", `Bearer ${this.#token}`);
    return replica.transport.unary(method, signal, Math.max(Math.ceil(ms), 1), headers, request as MessageInitShape<I>);
  }

  /** Learns the replicas and their leader. The call itself will meet any failure, so that is only a reason to move on. */
  async #locate(ms: number): Promise<void> {
    const replica = this.router.current;
    const { locate } = Ledger.method;
    try {
      this.router.learn((await this.#attempt(replica, locate, create(locate.input), ms)).message);
    } catch (thrown) {
      if (errorOf(thrown, replica.address).outcome === "unknown") this.router.leave(replica);
    } finally {
      this.#locating = undefined;
    }
  }
}
