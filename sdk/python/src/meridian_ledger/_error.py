from typing import Literal

from .messages import Problem

Outcome = Literal["invalid", "unavailable", "unknown"]


class MeridianError(Exception):
    """A call that got no answer. A refusal is an answer, not an error."""

    def __init__(self, outcome: Outcome, reason: str, message: str, problem: Problem | None = None) -> None:
        super().__init__(outcome, reason, message, problem)
        self.outcome = outcome
        """It is "unknown" if any attempt at a write may have taken effect."""
        self.reason = reason
        """Stable, such as "no_majority" or "key_reused"."""
        self.message = message
        self.problem = problem
        """The details, if a replica wrote the error."""

    @property
    def unsettled(self) -> bool:
        """Whether the call must be made again later, with the same key."""
        return self.outcome != "invalid"

    def __str__(self) -> str:
        return f"{self.reason}: {self.message}"
