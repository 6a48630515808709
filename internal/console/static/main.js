// Signs in, chooses the page for the token's role, and keeps the network's status up to date.

import { byId, note, refresh, show } from "./dom.js";
import { Faults } from "./faults.js";
import { HOLDER_POLL_MS, holderPage } from "./holder.js";
import { record } from "./overview.js";
import { pictureOf } from "./picture.js";
import { POLL_MS, poll, warnIfOld } from "./poll.js";
import { explain } from "./problems.js";
import { Session } from "./session.js";
import { staffPage } from "./staff.js";
import { credentials, dropToken, forgetAll, keepToken, takeLink } from "./tab.js";
import { moment, useDecimals } from "./words.js";

let session;

function askForToken(problem) {
  dropToken();
  for (const id of ["who", "clock", "contact", "page"]) show(byId(id));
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
  session = new Session(secret);
  session.ended.addEventListener("abort", () => askForToken(session.failure));
}

// A link stays in the browser's history, so this keeps trying until the link is used up.
async function signInWith(code) {
  begin(code);
  while (!session.ended.aborted) {
    try {
      const token = await session.signIn();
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
  begin(token);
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
  };
  poll(session, read, warnIfOld(byId("contact"), document.body, "stale", "Out of contact."), { every: holder ? HOLDER_POLL_MS : POLL_MS });
  addEventListener("resize", () => picture && showPicture(picture), { signal: session.ended });
}

// The second click of a double click lands on whatever the first has put under the pointer.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

// A change of token reloads the page, so that nothing read with one is shown to the next.
addEventListener("hashchange", () => takeLink() && location.reload());
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(event.target.elements.token.value.trim());
  location.reload();
});
// The page is ended in place, since the replica that served it may be gone.
byId("sign-out").addEventListener("click", () => {
  forgetAll();
  session.end();
});
// A browser may keep a page alive for its Back button, with the token in its memory.
addEventListener("pageshow", (event) => event.persisted && session?.end());

try {
  const { token, code } = credentials();
  if (code) signInWith(code).catch(askForToken);
  else if (token) run(token);
  else askForToken();
} catch (failure) {
  askForToken(failure);
}
