"""Which replica gets the next attempt."""

import os
import ssl
import threading
import time

from ._replica import Replica
from .messages import Location

# A leader that has failed is left alone for this many seconds, since its followers may reach it where the client can't.
_SHUN = 10.0
# Replicas are added while a client runs, and once those that it knows have failed there is nobody to ask. So it asks this often.
_LOCATE_EVERY = 5.0


class Router:
    def __init__(self, addresses: list[str], trust: ssl.SSLContext, pinned: bool) -> None:
        if not addresses:
            raise ValueError("give the address of at least one replica")
        self._given = [Replica(address.strip(), trust) for address in addresses]
        self._pinned = pinned or any(r.prefix for r in self._given)  # only a proxy has a path
        self._trust = trust
        self._locks: dict[int, threading.Lock] = {}
        self.replicas, self.current = self._given, self._given[0]
        self._located, self._asked_at = False, 0.0
        self._named_by: Replica | None = None
        """The replica that named the current one as its leader, and so is known to answer."""

    @property
    def _lock(self) -> threading.Lock:
        """Each process has its own, since a fork can copy a lock that another thread holds."""
        return self._locks.setdefault(os.getpid(), threading.Lock())

    def should_locate(self) -> bool:
        """Whether the caller is to ask who the replicas are."""
        with self._lock:
            now = time.monotonic()
            if self._pinned or (self._located and now < self._asked_at + _LOCATE_EVERY):
                return False
            self._asked_at = now
            return True

    def learn(self, location: Location) -> None:
        listed = [address for site in location.outposts if site.name == location.outpost for address in site.replicas]
        with self._lock:
            known = {r.address: r for r in self.replicas}
            named = [known.get(address) or Replica(address, self._trust) for address in listed]
            # Behind a proxy with TLS, replicas name loopback addresses, which are another machine's.
            only_tls = any(r.tls for r in self._given)
            self.replicas = self._given + [r for r in named if r not in self._given and (r.tls or not only_tls)]
            self._located = True
        self.follow(location.leader)

    def follow(self, leader: str) -> None:
        if not leader or self._pinned:
            return
        with self._lock:
            for replica in self.replicas:
                if replica.address == leader and replica is not self.current and time.monotonic() - replica.failed_at > _SHUN:
                    self.current, self._named_by = replica, self.current

    def leave(self, failed: Replica) -> None:
        """Moves on from a replica, unless another call already has."""
        with self._lock:
            failed.failed_at = time.monotonic()
            if self.current is failed:
                after = self.replicas.index(failed) + 1 if failed in self.replicas else 0
                self.current = self._named_by or self.replicas[after % len(self.replicas)]
                self._named_by, self._located = None, False
