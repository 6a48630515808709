// Signs in, chooses the page for the token's role, and keeps the network's status up to date.

import { byId, note, refresh, show } from "./dom.js";
import { Faults } from "./faults.js";
import { HOLDER_POLL_MS, holderPage } from "./holder.js";
import { forgetPlots, record } from "./overview.js";
import { onlyReads } from "./pay.js";
import { pictureOf } from "./picture.js";
import { POLL_MS, poll, warnIfOld } from "./poll.js";
import { explain } from "./problems.js";
import { Session, otherReplicas } from "./session.js";
import { staffPage } from "./staff.js";
import { credentials, dropToken, keepToken, linkInAddress, signOutTogether, takeLink } from "./tab.js";
import { moment, useDecimals } from "./words.js";

// The session that the page shows.
let current;

function askForToken(problem) {
  dropToken();
  for (const id of ["who", "clock", "contact", "page"]) show(byId(id));
  forgetPlots();
  delete document.body.dataset.readAt;
  document.title = "Meridian";
  byId("sign-out").hidden = true;
  byId("sign-in").hidden = false;
  show(byId("sign-in-problem"), problem && note("bad", "Not signed in.", explain(problem)));
}

function showHeader({ location, clock, replica }, holder) {
  refresh(byId("home"), location.outpost);
  refresh(byId("clock"), `Mission time ${moment(clock).slice(0, holder ? -3 : undefined)} UTC`, location.speed !== 1 && ` at ${location.speed}×`,
    !holder && ` · from ${location.outpost}/${replica.number}`);
}

function begin(secret) {
  const begun = current = new Session(secret);
  begun.ended.addEventListener("abort", () => askForToken(begun.failure));
  byId("sign-in").hidden = true;
  return begun;
}

// A link stays in the browser's history, so this keeps trying until the link is used up.
async function signInWith(code) {
  const session = begin(code);
  while (!session.ended.aborted) {
    try {
      const token = await session.signIn();
      if (session.ended.aborted) return;
      keepToken(token);
      show(byId("contact"));
      return run(token);
    } catch (failure) {
      if (!failure.transient) session.end(failure);
      if (session.ended.aborted) return;
      refresh(byId("contact"), note("warn", "Not signed in yet.", explain(failure), " Still trying."));
      await new Promise((resolve) => setTimeout(resolve, POLL_MS));
    }
  }
}

function run(token) {
  const session = begin(token);
  const holder = session.claims.role === "holder";
  byId("sign-out").hidden = false;
  if (!holder) show(byId("who"), `Signed in as ${session.claims.role}`);

  let showPicture, faults, picture;
  const read = async () => {
    const status = await session.status();
    if (session.ended.aborted) return;
    useDecimals(session.chart.decimals);
    showPicture ??= (holder ? holderPage : staffPage)(session);
    faults ??= new Faults(session);
    picture = pictureOf(status, session.chart, await faults.read(status));
    if (session.ended.aborted) return;
    showHeader(status, holder);
    record(picture);
    showPicture(picture);
    byId("pay").hidden = picture.home.retired || onlyReads(session.claims);
  };
  poll(session, read, warnIfOld(byId("contact"), document.body, "stale", "Out of contact."), { every: holder ? HOLDER_POLL_MS : POLL_MS });
  addEventListener("resize", () => picture && showPicture(picture), { signal: session.ended });
}

// The second click of a double click lands on whatever the first has put under the pointer.
addEventListener("click", (event) => {
  if (event.detail < 2 || !(event.target instanceof Element && event.target.closest("button"))) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

/** @param {{token?: string, code?: string}} credentials */
function start({ token, code }) {
  try {
    if (code) signInWith(code).catch(askForToken);
    else if (token) run(token);
    else askForToken();
  } catch (failure) {
    askForToken(failure);
  }
}

// Signing in and out load nothing, since the replica that served the page may be gone. Ending a session erases all that it showed.
addEventListener("hashchange", () => {
  if (!linkInAddress()) return;
  current?.end();
  start({ code: takeLink() });
});
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = event.target.elements.token.value.trim();
  event.target.reset();
  keepToken(token);
  start({ token });
});
byId("sign-out").addEventListener("click", signOutTogether(() => current));
// A browser may keep a page alive for its Back button, with the token in its memory.
addEventListener("pageshow", (event) => event.persisted && current?.end());

otherReplicas();
start(credentials());
