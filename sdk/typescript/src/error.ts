import { Code, ConnectError } from "@connectrpc/connect";
import { type Problem, ProblemSchema } from "./gen/index.js";

export type Outcome = "invalid" | "unavailable" | "unknown";

/** A call that got no answer. A refusal is an answer, not an error. */
export class MeridianError extends Error {
  override name = "MeridianError";

  constructor(
    /** It is "unknown" if any attempt at a write may have taken effect. */
    readonly outcome: Outcome,
    /** Stable, such as "no_majority" or "key_reused". */
    readonly reason: string,
    message: string,
    /** The details, if a replica wrote the error. */
    readonly problem?: Problem,
  ) {
    super(message.startsWith(`${reason}: `) ? message : `${reason}: ${message}`);
  }

  /** Whether the call must be made again later, with the same key. */
  get unsettled(): boolean {
    return this.outcome !== "invalid";
  }
}

const outcomes: Partial<Record<Code, Outcome>> = { [Code.Unavailable]: "unavailable", [Code.Unknown]: "unknown", [Code.Internal]: "unknown" };

// A proxy gives these before it passes a request on. It can fail in other ways at any time.
const proxyRefusals = Object.entries({ forbidden: /^HTTP 40[13]$/, too_large: /^HTTP 413$/, malformed: /^HTTP (30[1278]|40[04]|501)$/ });

/** Says what one attempt's failure means. */
export function errorOf(thrown: unknown, address: string): MeridianError {
  const error = ConnectError.from(thrown);
  const problem = error.findDetails(ProblemSchema).at(0);
  if (problem) {
    return new MeridianError(outcomes[error.code] ?? "invalid", problem.reason, error.rawMessage, problem);
  }
  const message = `${address}: ${error.rawMessage}`;
  const cause = (error.cause instanceof AggregateError ? error.cause.errors[0] : error.cause) as NodeJS.ErrnoException | undefined;
  if (cause?.syscall === "connect" || cause?.syscall === "getaddrinfo") {
    return new MeridianError("unavailable", "unreachable", message);
  }
  if (/CERT|LEAF_SIGNATURE/.test(cause?.code ?? "")) {
    return new MeridianError("invalid", "untrusted", message);
  }
  const refusal = error.code === Code.Unimplemented ? "malformed" : proxyRefusals.find(([, status]) => status.test(error.rawMessage))?.[0];
  return new MeridianError(refusal ? "invalid" : "unknown", refusal ?? "unknown", message);
}
