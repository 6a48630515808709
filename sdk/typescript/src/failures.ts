import { MeridianError } from "./error.js";
import type { Replica } from "./router.js";

/** Sums up the failed attempts of one call. */
export class Failures {
  #last = new MeridianError("unavailable", "unreachable", "the call ended before it was sent");
  #doubt = false;
  #stands = false;
  #pending?: MeridianError;
  readonly #refused = new Set<Replica>();

  constructor(private readonly writes: boolean) {}

  /** Returns whether the error stands. One that may be its address's fault stands once every address has given one. */
  add(error: MeridianError, at: Replica, replicas: Replica[]): boolean {
    this.#last = error;
    this.#doubt ||= this.writes && error.outcome === "unknown";
    if (error.reason === "vault_pending") this.#pending = error;
    // A token that has revoked itself can't ask again.
    if (error.reason === "token_revoked" && this.#pending) {
      this.#last = this.#pending;
      return true;
    }
    if (!error.unsettled) {
      this.#refused.add(at);
      this.#stands = (error.problem !== undefined && error.reason !== "bad_token") || replicas.every((r) => this.#refused.has(r));
    }
    return this.#stands;
  }

  error(): MeridianError {
    const { reason, message, problem } = this.#last;
    // If the key belongs to other fields now, it did for the earlier attempts too.
    // A possible duplicate names the only effect that they can have had.
    if (this.#doubt && reason !== "key_reused" && reason !== "possible_duplicate") {
      return new MeridianError("unknown", reason, message, problem);
    }
    return new MeridianError(this.#stands ? "invalid" : "unavailable", reason, message, problem);
  }
}
