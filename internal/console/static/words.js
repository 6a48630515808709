// Reads and writes amounts, counts and times. Money never passes through a Number.

const MAX_MINOR = 2n ** 63n - 1n;

let decimals;

// useDecimals must be told the currency's decimals before any amount is read or written.
export function useDecimals(n) {
  decimals = n;
}

// parseAmount turns "12.50" into "1250", and ".50" into "50". Some phones offer only a comma, so it reads "12,50" too,
// and "1,250.00" as the page prints it. It refuses "1,250", whose meaning depends on the country.
export function parseAmount(text) {
  const match = /^(\d+)\.?$/.exec(text) ?? /^(\d*)\.(\d+)$/.exec(text) ?? /^(\d*),(\d{1,2})$/.exec(text)
    ?? /^([1-9]\d{0,2}(?:,\d{3})+)\.(\d+)$/.exec(text);
  if (!match || match[2]?.length > decimals) throw new Error(`Write the amount as digits with at most ${decimals} decimals, such as ${plainAmount("125000")}.`);
  const minor = BigInt(match[1].replaceAll(",", "") + (match[2] ?? "").padEnd(decimals, "0"));
  if (minor === 0n) throw new Error("The amount must be more than 0.");
  if (minor > MAX_MINOR) throw new Error("That amount is more than the ledger can hold.");
  return String(minor);
}

// parseAccount gives an account's one true spelling, so that " Mars:042" is mars:42.
export function parseAccount(text, outposts) {
  const match = /^([a-z][a-z0-9-]*)\s*:\s*0*([1-9]\d{0,7})$/.exec(text.trim().toLowerCase());
  if (!match) throw new Error(`Write an account as its outpost, a colon and its number, such as ${outposts[0]}:42.`);
  if (!outposts.includes(match[1])) throw new Error(`There is no outpost called ${match[1]}. There ${outposts.length > 1 ? "are" : "is only"} ${list(outposts)}.`);
  return `${match[1]}:${match[2]}`;
}

export const homeOf = (account) => account.split(":")[0];

// plainAmount is what parseAmount reads.
export function plainAmount(minor) {
  const digits = minor.padStart(decimals + 1, "0");
  return `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

export function amount(minor) {
  if (minor.startsWith("-")) return `−${amount(minor.slice(1))}`;
  const [whole, cents] = plainAmount(minor).split(".");
  return `${count(whole)}.${cents}`;
}

export const count = (digits) => BigInt(digits).toLocaleString("en-US");

export const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 }).format;

export const percent = (fraction) => `${Math.round(fraction * 100)}%`;

export function bytes(digits) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(Math.floor((digits.length - 1) / 3), units.length - 1);
  return `${(Number(digits) / 1000 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

// seconds reads the API's durations, such as "90s", and instant its times, as Unix seconds.
export const seconds = (duration) => parseFloat(duration ?? "0");
export const instant = (time) => Date.parse(time) / 1000;

// upTo says whether a time is at or before a bound, which may be unset. Stamps differ by nanoseconds, which a Date drops.
export function upTo(time, bound) {
  const exact = (t) => t.slice(0, 19) + t.slice(20, -1).padEnd(9, "0");
  return Boolean(bound) && exact(time) <= exact(bound);
}

export function span(s) {
  if (s < 1) return `${Math.round(Math.max(s, 0) * 1000)} ms`;
  if (s < 60) return `${Number(s.toFixed(s < 10 ? 1 : 0))} s`;
  const minutes = Math.round(s / 60), hours = Math.floor(minutes / 60);
  const pair = (big, unit, small, smallUnit) => `${big} ${unit}${small ? ` ${small} ${smallUnit}` : ""}`;
  if (hours === 0) return `${minutes} min`;
  return hours < 48 ? pair(hours, "h", minutes % 60, "min") : pair(Math.floor(hours / 24), "d", hours % 24, "h");
}

export const moment = (time) => time.slice(0, 19).replace("T", " ");

const DATE = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "short", timeZone: "UTC" });

// date is a time to the minute, as people write it, in UTC.
export const date = (time) => DATE.format(new Date(time));

export const sentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}${/[.?]$/.test(text) ? "" : "."}`;

export const list = (names) => new Intl.ListFormat("en-GB").format(names);
