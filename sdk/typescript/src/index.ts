export { type Client, createClient, type FeedOptions } from "./client.js";
export { MeridianError, type Outcome } from "./error.js";
export { newKey } from "./keys.js";
export type { Config } from "./transport.js";
export * from "./gen/index.js";
