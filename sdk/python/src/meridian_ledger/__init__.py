"""A client of one Meridian outpost.

It finds the leader from any replica's address, and repeats a call that was not settled, with the same key.
The caller saves each payment's key before paying, and pays again with that key after an error that is unsettled.
"""

from . import messages
from ._client import Client, new_key
from ._error import MeridianError

__all__ = ["Client", "MeridianError", "messages", "new_key"]
