import { clone, create, type MessageInitShape } from "@bufbuild/protobuf";
import { durationFromMs } from "@bufbuild/protobuf/wkt";
import { type Client as Calls, createClient as createCalls } from "@connectrpc/connect";
import { MeridianError } from "./error.js";
import { requireExact } from "./exact.js";
import * as api from "./gen/index.js";
import { type Config, Failover, maxBackoffMs, pause } from "./transport.js";

export interface FeedOptions {
  /** Ends the feed, with no error. */
  signal?: AbortSignal;
}

type Unary = Omit<Calls<typeof api.Ledger>, "followAccount" | "followHistory">;
type AccountFeedInit = MessageInitShape<typeof api.AccountFeedRequestSchema>;
type HistoryInit = MessageInitShape<typeof api.HistoryRequestSchema>;

/** Has a method for each call of the API, which gives its answer or throws a MeridianError. Amounts are bigints. */
export interface Client extends Unary {
  /** Where the next call goes. */
  readonly address: string;
  /**
   * Yields what happens to an account, or to all. It skips and repeats nothing, and outlasts outages.
   * To resume in a later run, save each page's cursor once it is handled. Without a cursor, the first page is empty and marks the start.
   */
  followAccount(request: AccountFeedInit, options?: FeedOptions): AsyncGenerator<api.AccountFeedPage, void>;
  /** Yields the final history up to `until`, through outages. It throws history_changed if a restore changes what it has given. */
  followHistory(request: HistoryInit, options?: FeedOptions): AsyncGenerator<api.HistoryPage, void>;
}

/**
 * Makes a client of one outpost. It finds the leader from any replica's address, and repeats a call that was not settled, with the same key.
 * The caller saves each payment's key before paying, and pays again with that key after an error that is unsettled.
 */
export function createClient(config: Config): Client {
  const transport = new Failover(config);
  const calls = createCalls(api.Ledger, transport);
  return {
    ...calls,
    get address() {
      return transport.router.current.address;
    },
    followAccount: (request, options) => followAccount(calls, request, options?.signal),
    followHistory: (request, options) => followHistory(calls, request, options?.signal),
  };
}

const feedWait = durationFromMs(10_000);

async function* followAccount(calls: Unary, init: AccountFeedInit, signal?: AbortSignal) {
  requireExact(api.AccountFeedRequestSchema, init, "request");
  const request = clone(api.AccountFeedRequestSchema, create(api.AccountFeedRequestSchema, init));
  request.wait = undefined; // so that "now" is fixed by a cursor before any waiting
  for (let page, first = true; (page = await nextPage(calls.getAccountFeed, request, signal)); first = false) {
    Object.assign(request, { cursor: page.cursor, since: undefined, wait: feedWait });
    if (page.startCursor && page.entries.length + page.expired.length > 0) {
      yield create(api.AccountFeedPageSchema, { cursor: page.startCursor, finalPosition: page.finalPosition });
    }
    if (first || page.entries.length > 0 || page.takenBack.length > 0 || page.lateDetails.length > 0 || page.expired.length > 0) yield page;
  }
}

async function* followHistory(calls: Unary, init: HistoryInit, signal?: AbortSignal) {
  requireExact(api.HistoryRequestSchema, init, "request");
  const request = clone(api.HistoryRequestSchema, create(api.HistoryRequestSchema, init));
  request.wait = feedWait;
  for (let page, position = 0n, mark = 0n; (page = await nextPage(calls.getHistory, request, signal)); ) {
    if (page.finalPosition < position || (mark && page.markBefore && page.markBefore !== mark)) {
      throw new MeridianError("invalid", "history_changed", `a restore has changed the history at or before position ${position}`);
    }
    if (page.count > 0) {
      position = page.lastPosition;
      mark = page.markAfter;
      request.since = create(api.BoundSchema, { at: { case: "position", value: position + 1n } });
      yield page;
    }
    if (page.complete) return;
  }
}

/** Keeps trying while the outpost is unavailable. It gives undefined after the signal. */
async function nextPage<Request extends { limit: number }, Page>(
  get: (request: NoInfer<Request>, options: FeedOptions) => Promise<Page>,
  request: Request,
  signal?: AbortSignal,
): Promise<Page | undefined> {
  while (!signal?.aborted) {
    try {
      return await get(request, { signal });
    } catch (error) {
      if (!(error instanceof MeridianError && error.unsettled)) throw error;
    }
    request = { ...request, limit: Math.min(request.limit || 32, 32) }; // the line may be too slow for a whole page
    await pause(maxBackoffMs, signal);
  }
  return undefined;
}
