// Keeps a part of the page up to date, and says so when it isn't.

import { note, refresh } from "./dom.js";
import { explain } from "./problems.js";

export const POLL_MS = 1000;
// What has not been confirmed for this long, beyond the pause between reads and the round trips of one, is marked as old.
const PATIENCE_MS = 2500, ROUND_TRIPS = 4;

// poll calls read again and again, one call at a time, until the session ends or until is aborted. It tells
// report(problem) what keeps the page from being current, or undefined. It returns a
// function that brings the next read forward.
export function poll(session, read, report, { every = POLL_MS, until = session.ended } = {}) {
  const signal = AbortSignal.any([until, session.ended]);
  let wake = () => {}, woken, failed, readAt = Date.now();
  const now = () => {
    woken = true;
    wake();
  };
  const checkAge = () => {
    if (!failed && Date.now() - readAt > every + PATIENCE_MS + ROUND_TRIPS * session.roundTrip) report(new Error("Waiting for the outpost to answer."));
  };
  // A sleeping phone runs no timers, so it wakes with old figures on its screen.
  document.addEventListener("visibilitychange", () => {
    if (document.hidden) return;
    checkAge();
    now();
  }, { signal });
  (async () => {
    while (!signal.aborted) {
      woken = false;
      const watch = setInterval(() => signal.aborted || checkAge(), POLL_MS / 2);
      failed = await read().then(() => undefined, (failure) => failure);
      clearInterval(watch);
      if (signal.aborted) return;
      if (!failed) readAt = Date.now();
      report(failed);
      if (woken) continue;
      await new Promise((resolve) => {
        wake = () => resolve(undefined);
        setTimeout(resolve, Math.max(every, 1000 * (failed?.retryAfter ?? 0)));
      });
    }
  })();
  return now;
}

// warnIfOld makes a report for poll. It explains a problem in place, and gives part the class
// that greys its figures. The headline is for a part that has figures, and ifEmpty for one that has none yet.
// The age that it gives is that of the oldest figures in the part, which may hold others.
export function warnIfOld(place, part, className, headline, ifEmpty = headline) {
  return (problem) => {
    if (!problem) part.dataset.readAt = Date.now();
    const { readAt } = part.dataset, inner = [...part.querySelectorAll("[data-read-at]")].map((e) => e.dataset.readAt);
    const since = readAt && ` What is below is from ${byYourClock(new Date(Math.min(readAt, ...inner)))}.`;
    refresh(place, problem && note("bad", readAt ? headline : ifEmpty, explain(problem), since, problem.transient && " Still trying."));
    part.classList.toggle(className, Boolean(problem));
  };
}

const byYourClock = (time) => `${time.toDateString() === new Date().toDateString() ? time.toLocaleTimeString() : time.toLocaleString()} by your clock`;
