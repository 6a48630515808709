// What the browser's tab remembers across a reload: the token, and its owner's payments that are not settled.
//
// Each replica's address has its own storage, so nothing here is relied on to prevent a second payment.

const TOKEN = "token", LINK = "link", PAYMENT = "payment", LEFT = "left";
// A reload that fails leaves the browser's error page, which the tab can leave and come back to unseen.
const RELOAD_MS = 20000;

// A link carries its code in the fragment, which a browser sends to no server.
export const linkInAddress = () => new URLSearchParams(location.hash.slice(1)).get(TOKEN);

// takeLink moves that code out of the address bar, and gives it.
export function takeLink() {
  const code = linkInAddress();
  if (!code) return undefined;
  dropToken();
  sessionStorage.setItem(LINK, code);
  history.replaceState(null, "", location.pathname);
  return code;
}

export function keepToken(token) {
  dropToken();
  sessionStorage.setItem(TOKEN, token);
}

export function dropToken() {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.removeItem(LINK);
}

// credentials gives the tab's token, or the code of a link that has yet to be traded for one.
// Either lasts only while the tab stays at this address. Signing out at one replica's address can't
// reach another's storage, so the Back button would otherwise sign the next person in as the last.
export function credentials() {
  // An activation is known only between pages of one replica. Entering the same address again replaces the page, and any other adds one.
  const inPlace = (activation) => Boolean(activation?.from) && ["reload", "replace"].includes(activation.navigationType);
  addEventListener("pageswap", ({ activation }) => inPlace(activation) || dropToken());
  // Not every browser has that event, and a closed tab that is opened again has had none.
  const [load] = /** @type {PerformanceNavigationTiming[]} */ (performance.getEntriesByType("navigation"));
  const stayed = load?.type === "reload" || inPlace(window.navigation?.activation) || document.wasDiscarded;
  // The time that this page's own files took to load doesn't count.
  const left = Number(sessionStorage.getItem(LEFT)), startedAt = Date.now() - performance.now();
  if (!takeLink() && (!stayed || (left && startedAt - left > RELOAD_MS))) dropToken();
  sessionStorage.removeItem(LEFT);
  addEventListener("pagehide", () => sessionStorage.setItem(LEFT, String(Date.now())));
  return { token: sessionStorage.getItem(TOKEN), code: sessionStorage.getItem(LINK) };
}

// A holder is the same person with a new token. Staff tokens name nobody, so each counts as a person of its own.
const ownerOf = ({ claims: { iss, aud, role, sub, ro, jti } }) => JSON.stringify([iss, aud, role, ro, sub ?? jti]);

// signOutTogether gives the function that signs the person of current() out of all their tabs at this address.
export function signOutTogether(current) {
  const tabs = new BroadcastChannel("sign-out");
  const end = () => {
    sessionStorage.clear();
    current().end();
  };
  tabs.addEventListener("message", ({ data }) => current() && ownerOf(current()) === data && end());
  return () => {
    tabs.postMessage(ownerOf(current()));
    end();
  };
}

// paymentStore keeps one person's payments, and erases anyone else's.
//
// That person's open tabs at this address tell each other their doubts: inDoubt() gives this tab's, and hear takes another's.
export function paymentStore(session, inDoubt, hear) {
  const owner = ownerOf(session);
  const saved = JSON.parse(sessionStorage.getItem(PAYMENT));
  if (saved?.owner !== owner) sessionStorage.removeItem(PAYMENT);
  const tabs = new BroadcastChannel(owner), ended = session.ended;
  const tellOtherTabs = () => ended.aborted || tabs.postMessage({ doubts: inDoubt() });
  tabs.addEventListener("message", ({ data }) => (data.doubts ? hear(data.doubts) : tellOtherTabs()));
  tabs.postMessage({});
  ended.addEventListener("abort", () => tabs.close());
  return {
    saved: saved?.owner === owner ? saved : {},
    // A payment that signing out has cut short still reports how it ended.
    save: (payments) => ended.aborted || sessionStorage.setItem(PAYMENT, JSON.stringify({ owner, ...payments })),
    tellOtherTabs,
  };
}
