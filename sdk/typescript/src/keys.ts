import { randomUUID } from "node:crypto";

/** Makes a key for a payment. It is a UUIDv7, since outposts store keys fastest if they rise with time. */
export function newKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
