import type { Transport } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-node";
import type { Location } from "./gen/index.js";
import { trusting } from "./trust.js";

// A leader that has failed is left alone for this long, since its followers may reach it where the client can't.
const shunMs = 10_000;
// Replicas are added while a client runs, and once those that it knows have failed there is nobody to ask. So it asks this often.
const locateEveryMs = 5000;

/** A replica, or a proxy in front of one. */
export class Replica {
  readonly address: string;
  readonly tls: boolean;
  readonly prefix: string;
  readonly transport: Transport;
  failedAt = -Infinity;

  constructor(address: string, ca?: string) {
    const [, scheme, host, port, path = ""] = /^(?:(https?):\/\/)?([\w.-]+|\[[\da-fA-F:.]+\])(:\d+)?(\/[^?#]*)?$/.exec(address.trim()) ?? [];
    if (!host || (!port && scheme !== "https") || !URL.canParse(`https://${host}${port ?? ""}`)) {
      throw new TypeError("an address is host:port, or a URL such as https://host");
    }
    this.address = host + (port ?? ":443");
    // A token never crosses a network in the clear.
    this.tls = scheme === "https" || !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(host);
    this.prefix = path.replace(/\/+$/, "");
    const baseUrl = `${this.tls ? "https" : "http"}://${this.address}${this.prefix}`;
    this.transport = createConnectTransport({ baseUrl, httpVersion: "1.1", nodeOptions: trusting(ca) });
  }
}

/** Decides which replica gets the next attempt. */
export class Router {
  replicas: Replica[];
  current: Replica;
  /** The replica that named the current one as its leader, and so is known to answer. */
  #namedBy?: Replica;
  #located = false;
  #askedAt = 0;
  readonly #given: Replica[];
  readonly #pinned: boolean;
  readonly #ca?: string;

  constructor(addresses: string[], pinned: boolean, ca?: string) {
    if (addresses.length === 0) {
      throw new TypeError("give the address of at least one replica");
    }
    this.replicas = this.#given = addresses.map((address) => new Replica(address, ca));
    this.current = this.replicas[0];
    this.#pinned = pinned || this.replicas.some((r) => r.prefix); // only a proxy has a path
    this.#ca = ca;
  }

  /** Whether the caller is to ask who the replicas are. */
  shouldLocate(): boolean {
    if (this.#pinned || (this.#located && performance.now() < this.#askedAt + locateEveryMs)) return false;
    this.#askedAt = performance.now();
    return true;
  }

  learn(location: Location): void {
    const listed = location.outposts.find((site) => site.name === location.outpost)?.replicas ?? [];
    const named = listed.map((address) => this.replicas.find((r) => r.address === address) ?? new Replica(address, this.#ca));
    // Behind a proxy with TLS, replicas name loopback addresses, which are another machine's.
    const onlyTLS = this.#given.some((r) => r.tls);
    this.replicas = [...new Set([...this.#given, ...named.filter((r) => r.tls || !onlyTLS)])];
    this.#located = true;
    this.follow(location.leader);
  }

  follow(leader: string | null): void {
    const replica = this.replicas.find((r) => r.address === leader);
    if (replica && replica !== this.current && !this.#pinned && performance.now() - replica.failedAt > shunMs) {
      this.#namedBy = this.current;
      this.current = replica;
    }
  }

  /** Moves on from a replica, unless another call already has. */
  leave(failed: Replica): void {
    failed.failedAt = performance.now();
    if (this.current === failed) {
      this.current = this.#namedBy ?? this.replicas[(this.replicas.indexOf(failed) + 1) % this.replicas.length];
      this.#namedBy = undefined;
      this.#located = false;
    }
  }
}
