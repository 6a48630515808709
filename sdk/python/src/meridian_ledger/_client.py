"""Retries and feeds."""

import json
import random
import re
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from typing import Any, Self, TypeVar

from . import messages as m
from ._calls import Calls, Kind
from ._codec import encode, seconds
from ._error import MeridianError
from ._replica import Replica
from ._router import Router
from ._trust import load_trust

T = TypeVar("T")
FeedRequest = TypeVar("FeedRequest", m.AccountFeedRequest, m.HistoryRequest)

# Times are in seconds. A silent attempt is given up after _FIRST_PATIENCE, and the next gets twice
# as long, since a slow line looks like a paused replica from here.
_FIRST_PATIENCE = 2.0
_MIN_BACKOFF, _MAX_BACKOFF = 0.004, 0.2
_FEED_WAIT, _MAX_WAIT = "10s", 30.0
# A replica waits two seconds for its vault, and an attempt that is cut short would hide the reason.
_VAULT_WAIT = 3.0
_VAULT_PENDING = "it is in force, but the outpost's vault doesn't have it yet, so losing the outpost's disks would undo it"


def new_key() -> str:
    """Makes a key for a payment. It is a UUIDv7, since outposts store keys fastest if they rise with time."""
    bits = random.SystemRandom().getrandbits
    return str(uuid.UUID(int=time.time_ns() // 1_000_000 << 80 | 7 << 76 | bits(12) << 64 | 2 << 62 | bits(62)))


def _hold(request: Any) -> float:
    """How long the server may hold a call."""
    wait, wait_for = getattr(request, "wait", None), getattr(request, "wait_for", "")
    if wait is None and wait_for:
        return _MAX_WAIT
    return min(max(seconds(wait), 0), _MAX_WAIT)


class Client(Calls):
    """A client of one outpost, which threads and forked processes can share. Each call returns its answer, or raises a MeridianError.

    One address is enough, as host:port or a URL. `ca_file` is the outpost's root certificate. A call is repeated for
    `timeout` seconds, beyond any time that it asks to wait. `pinned` keeps the client to the given addresses.
    """

    def __init__(
        self, addresses: str | Sequence[str], token: str, *, ca_file: str | None = None, timeout: float = 30, pinned: bool = False
    ) -> None:
        self._token, self._timeout, self._closed = token.strip(), timeout, False
        if not re.fullmatch("[!-~]+", self._token):
            raise ValueError("a token is one word of printable ASCII")
        trust = load_trust(ca_file)
        self._router = Router([addresses] if isinstance(addresses, str) else list(addresses), trust, pinned)

    @property
    def address(self) -> str:
        """Where the next call goes."""
        return self._router.current.address

    def close(self) -> None:
        """Releases the connections. Calls and feeds make no further attempt."""
        self._closed = True
        for replica in self._router.replicas:
            replica.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def follow_account(self, request: m.AccountFeedRequest) -> Iterator[m.AccountFeedPage]:
        """Yields what happens to an account, or to all. It skips and repeats nothing, and outlasts outages.

        To resume in a later run, save each page's cursor once it is handled. Without a cursor, the first page is empty and marks the start.
        """
        request = replace(request, wait=None)  # so that "now" is fixed by a cursor before any waiting
        while True:
            page = self._next_page(self.get_account_feed, request)
            first, request = request.wait is None, replace(request, cursor=page.cursor, since=None, wait=_FEED_WAIT)
            if page.start_cursor and (page.entries or page.expired):
                yield m.AccountFeedPage(cursor=page.start_cursor, final_position=page.final_position)
            if first or page.entries or page.taken_back or page.late_details or page.expired:
                yield page

    def follow_history(self, request: m.HistoryRequest) -> Iterator[m.HistoryPage]:
        """Yields the final history up to `until`, through outages. It raises history_changed if a restore changes what it has given."""
        request, position, mark = replace(request, wait=_FEED_WAIT), 0, 0
        while True:
            page = self._next_page(self.get_history, request)
            if page.final_position < position or (mark and page.mark_before and page.mark_before != mark):
                raise MeridianError("invalid", "history_changed", f"a restore has changed the history at or before position {position}")
            if page.count:
                position, mark = page.last_position, page.mark_after
                request.since = m.Bound(position=position + 1)
                yield page
            if page.complete:
                return

    def _next_page(self, get: Callable[[FeedRequest], T], request: FeedRequest) -> T:
        while True:
            try:
                return get(request)
            except MeridianError as error:
                if not error.unsettled or self._closed:
                    raise
            request = replace(request, limit=min(request.limit or 32, 32))  # the line may be too slow for a whole page
            time.sleep(_MAX_BACKOFF)

    def _locate(self, patience: float) -> None:
        """Learns the replicas and their leader. The call itself will meet any failure, so that is only a reason to move on."""
        replica = self._router.current
        try:
            self._router.learn(replica.call("Locate", self._token, b"{}", m.Location, patience)[0])
        except MeridianError as error:
            if error.outcome == "unknown":
                self._router.leave(replica)

    def _call(self, name: str, kind: Kind, request: Any, response: type[T]) -> T:
        if kind == "change" and not request.key:
            request = replace(request, key=new_key())
        body, hold = json.dumps(encode(type(request), request), ensure_ascii=False, separators=(",", ":")).encode(), _hold(request)
        deadline, patience, backoff = time.monotonic() + self._timeout + hold, _FIRST_PATIENCE, _MIN_BACKOFF
        failures, router = _Failures(writes=kind != "read"), self._router
        if name == "RevokeToken":  # a token that revokes itself gets only one answer
            patience += _VAULT_WAIT
        while not self._closed:
            if router.should_locate():
                self._locate(min(patience, max(deadline - time.monotonic(), _MIN_BACKOFF) / 2))
            replica, start = router.current, time.monotonic()
            if start >= deadline:
                break
            try:
                answer, leader = replica.call(name, self._token, body, response, min(patience + hold, deadline - start))
                if getattr(answer, "vault", "") == "pending":
                    raise MeridianError("unknown", "vault_pending", _VAULT_PENDING)
            except MeridianError as error:
                if failures.add(error, replica, router.replicas):
                    break
                if error.reason == "vault_pending" and deadline - time.monotonic() < _VAULT_WAIT:
                    break
                if error.reason not in ("rate_limited", "overloaded", "disk_full") or hold:
                    router.leave(replica)
                pause = random.uniform(backoff / 2, backoff) + seconds(error.problem.retry_after if error.problem else None)
            else:
                router.follow(leader)
                return answer
            if time.monotonic() - start >= patience + hold:
                patience *= 2
            if time.monotonic() + pause >= deadline:
                break
            time.sleep(pause)
            backoff = min(2 * backoff, _MAX_BACKOFF)
        raise failures.error()


class _Failures:
    """Sums up the failed attempts of one call."""

    def __init__(self, writes: bool) -> None:
        self._writes, self._doubt, self._stands = writes, False, False
        self._last = MeridianError("unavailable", "unreachable", "the call ended before it was sent")
        self._pending: MeridianError | None = None
        self._refused: set[Replica] = set()

    def add(self, error: MeridianError, at: Replica, replicas: list[Replica]) -> bool:
        """Returns whether the error stands. One that may be its address's fault stands once every address has given one."""
        self._last, self._doubt = error, self._doubt or (self._writes and error.outcome == "unknown")
        if error.reason == "vault_pending":
            self._pending = error
        elif error.reason == "token_revoked" and self._pending:  # a token that has revoked itself can't ask again
            self._last = self._pending
            return True
        if error.unsettled:
            return False
        self._refused.add(at)
        self._stands = (error.problem is not None and error.reason != "bad_token") or self._refused.issuperset(replicas)
        return self._stands

    def error(self) -> MeridianError:
        last = self._last
        # If the key belongs to other fields now, it did for the earlier attempts too.
        # A possible duplicate names the only effect that they can have had.
        if self._doubt and last.reason not in ("key_reused", "possible_duplicate"):
            return MeridianError("unknown", last.reason, last.message, last.problem)
        return MeridianError("invalid" if self._stands else "unavailable", last.reason, last.message, last.problem)
