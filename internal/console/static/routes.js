// How a call gets to each replica.
//
// A document keeps the content security policy that it was loaded with, which names the replicas of that moment. To reach a
// later one, the page frames a relay from a replica that it can reach, and calls under the relay's newer policy. A relay
// outlives its replica, and frames the next relay once the page itself can reach none. So the page never has to load again.

// A relay has this long to load.
const RELAY_MS = 10000;

// frame loads a relay into this document and gives it a port. Any message on discard removes it.
export function frame(origin, port, discard) {
  const element = Object.assign(document.createElement("iframe"), { hidden: true, src: `${origin}/console/relay` });
  // This keeps it from the service workers of whoever gets that address later.
  element.setAttribute("credentialless", "");
  element.addEventListener("load", () => element.contentWindow.postMessage({}, origin, [port]), { once: true });
  discard.onmessage = () => element.remove();
  document.body.append(element);
}

const firstMessage = (port, signal) => new Promise((resolve, reject) => {
  const giveUp = () => reject(signal.reason);
  signal.addEventListener("abort", giveUp);
  port.onmessage = ({ data }) => {
    signal.removeEventListener("abort", giveUp);
    resolve(data);
  };
});

// A route is a document: the origins that its policy names, and how to have it call one or frame a relay from one.
const direct = { origins: new Set([location.origin]), fetch: (url, options) => fetch(url, options), frame };

function relayed(relay, origins) {
  return {
    origins: new Set(origins),
    frame: (origin, port, discard) => relay.postMessage({ frame: origin }, [port, discard]),
    async fetch(url, { signal, ...options }) {
      signal.throwIfAborted();
      const { port1, port2 } = new MessageChannel();
      relay.postMessage({ url, options }, [port2]);
      const { status, type, body } = await firstMessage(port1, signal).finally(() => {
        port1.postMessage({}); // this ends the call if it is still going
        port1.close();
      });
      if (!status) throw new TypeError("The replica does not answer.");
      return new Response(body || null, { status, headers: { "Content-Type": type } });
    },
  };
}

// Newest first, since the replicas no longer answer a relay whose own replica has moved.
const relays = [];

const routeTo = (origin) => [direct, ...relays].find((route) => route.origins.has(origin));

// allowDirect takes the replicas that the page's own policy names.
export function allowDirect(origins) {
  for (const origin of origins) direct.origins.add(origin);
}

// That list is read after the page, so it can have a replica that was added in between.
addEventListener("securitypolicyviolation", ({ effectiveDirective, blockedURI }) => {
  if (effectiveDirective === "connect-src") direct.origins.delete(new URL(blockedURI).origin);
});

// fetchFrom is fetch, and fails as that does if there is no route yet.
export async function fetchFrom(origin, path, options) {
  const route = routeTo(origin);
  if (!route) throw new TypeError("The page can't reach that replica yet.");
  return route.fetch(origin + path, options);
}

// openRelay keeps the relay only if it reaches one of the wanted origins.
async function openRelay(origin, wanted) {
  const relay = new MessageChannel(), discard = new MessageChannel();
  routeTo(origin)?.frame(origin, relay.port2, discard.port2);
  const origins = await firstMessage(relay.port1, AbortSignal.timeout(RELAY_MS)).catch(() => []);
  if (wanted.some((o) => origins.includes(o))) relays.unshift(relayed(relay.port1, origins));
  else discard.port1.postMessage({});
}

let opening = false;

// findRoutes makes some origins reachable, through relays from those that are live. What fails is left to the next call.
export async function findRoutes(origins, live) {
  if (opening) return;
  opening = true;
  for (const origin of live) {
    const wanted = origins.filter((o) => !routeTo(o));
    if (wanted.length) await openRelay(origin, wanted);
  }
  opening = false;
}
