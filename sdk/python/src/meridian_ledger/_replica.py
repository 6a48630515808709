"""Single attempts at one address."""

import contextlib
import http.client
import ipaddress
import json
import math
import os
import select
import ssl
from typing import TypeVar, cast
from urllib.parse import urlsplit

from ._codec import decode
from ._error import MeridianError, Outcome
from .messages import Problem

T = TypeVar("T")

_UNREADABLE = (ValueError, TypeError, LookupError, AttributeError)
_OUTCOMES: dict[str, Outcome] = {"unavailable": "unavailable", "unknown": "unknown", "internal": "unknown"}
# A proxy gives these before it passes a request on. It can fail in other ways at any time.
_PROXY_REFUSALS = {401: "forbidden", 403: "forbidden", 413: "too_large"} | dict.fromkeys((301, 302, 307, 308, 400, 404, 501), "malformed")


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _has_ended(connection: http.client.HTTPConnection) -> bool:
    """Whether an idle connection was closed. A write that is sent into it would be in doubt for no reason."""
    if connection.sock is None:
        return True
    if not hasattr(select, "poll"):  # Windows
        return bool(select.select([connection.sock], [], [], 0)[0])
    events = select.poll()
    events.register(connection.sock, select.POLLIN)
    return bool(events.poll(0))


class _FinalResponse(http.client.HTTPResponse):
    """Skips a proxy's interim responses. http.client takes most of them for the answer, and leaves the real one to the next call."""

    def begin(self) -> None:
        super().begin()
        while self.status < 200:
            self.headers = None  # type: ignore[assignment]  # which makes it begin again
            super().begin()


class Replica:
    """A replica, or a proxy in front of one."""

    def __init__(self, address: str, trust: ssl.SSLContext) -> None:
        url = urlsplit(address if "://" in address else "//" + address)
        port = url.port or (443 if url.scheme == "https" else None)
        if not url.hostname or not port or url.scheme not in ("", "http", "https") or url.username or url.query or url.fragment:
            raise ValueError("an address is host:port, or a URL such as https://host")
        self.address = url.netloc
        # A token never crosses a network in the clear.
        self.tls = url.scheme == "https" or not _is_loopback(url.hostname)
        self.prefix = url.path.rstrip("/")
        self.failed_at = -math.inf
        self._host, self._port, self._trust = url.hostname, port, trust
        self._idle: list[tuple[int, http.client.HTTPConnection]] = []
        """Each connection comes with the id of the process that opened it."""

    def call(self, name: str, token: str, body: bytes, response: type[T], patience: float) -> tuple[T, str]:
        """Returns the answer, and the leader that it was forwarded to, if any. Gives up once no byte has moved for `patience` seconds."""
        headers = {"Authorization": "Bearer " + token, "Content-Type": "application/json"}
        headers["Meridian-Patience-Ms"] = str(math.ceil(patience * 1000))
        connection = self._connect(patience)
        try:
            connection.request("POST", f"{self.prefix}/meridian.v1.Ledger/{name}", body, headers)
            answer = connection.getresponse()
            text = answer.read()
        except (OSError, http.client.HTTPException) as cause:
            connection.close()
            raise MeridianError("unknown", "unknown", f"{self.address}: {cause}") from cause
        self._idle.append((os.getpid(), connection))
        with contextlib.suppress(*_UNREADABLE):
            message = json.loads(text)
            if answer.status == 200:
                return cast(T, decode(response, message)), answer.getheader("Meridian-Leader", "")
            problem = decode(Problem, {d["type"]: d for d in message["details"]}["meridian.v1.Problem"]["debug"])
            words = message["message"].removeprefix(problem.reason + ": ")
            raise MeridianError(_OUTCOMES.get(message["code"], "invalid"), problem.reason, words, problem)
        words = f"{self.address} answered {name} with HTTP status {answer.status}, and not as a replica that has this call would"
        if answer.status in _PROXY_REFUSALS:
            raise MeridianError("invalid", _PROXY_REFUSALS[answer.status], words)
        raise MeridianError("unknown", "unknown", words)

    def _take_idle(self) -> http.client.HTTPConnection | None:
        while True:
            try:
                owner, connection = self._idle.pop()
            except IndexError:
                return None
            if owner == os.getpid():
                return connection
            # After a fork, two processes would read each other's answers. This closes only our copy, and sends nothing.
            connection.close()

    def _connect(self, patience: float) -> http.client.HTTPConnection:
        while connection := self._take_idle():
            if not _has_ended(connection):
                connection.sock.settimeout(patience)
                return connection
            connection.close()
        if self.tls:
            connection = http.client.HTTPSConnection(self._host, self._port, timeout=patience, context=self._trust)
        else:
            connection = http.client.HTTPConnection(self._host, self._port, timeout=patience)
        connection.response_class = _FinalResponse
        try:
            connection.connect()
        except OSError as cause:
            connection.close()
            if isinstance(cause, ssl.SSLCertVerificationError):
                raise MeridianError("invalid", "untrusted", f"{self.address}: {cause}") from cause
            raise MeridianError("unavailable", "unreachable", f"{self.address}: {cause}") from cause
        return connection

    def close(self) -> None:
        while connection := self._take_idle():
            connection.close()
