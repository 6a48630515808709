// Runs in a hidden frame, and makes calls for the page that routes.js has given it a port to. It shows and stores nothing.

import { frame } from "./routes.js";

const { replicas, pages } = document.documentElement.dataset;

async function call({ url, options }, port) {
  const givenUp = new AbortController();
  port.onmessage = () => givenUp.abort();
  try {
    const response = await fetch(url, { ...options, signal: givenUp.signal });
    port.postMessage({ status: response.status, type: response.headers.get("Content-Type") ?? "", body: await response.text() });
  } catch {
    port.postMessage({});
  }
  port.close();
}

// The policy's frame-ancestors is not enough, since it can give only the port of an IPv6 address.
addEventListener("message", ({ source, origin, ports: [page] }) => {
  if (source !== parent || ![location.origin, ...pages.split(" ")].includes(origin)) return;
  page.onmessage = ({ data, ports }) => (data.frame ? frame(data.frame, ports[0], ports[1]) : call(data, ports[0]));
  page.postMessage([location.origin, ...replicas.split(" ")]);
});
