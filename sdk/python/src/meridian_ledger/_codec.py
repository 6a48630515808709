"""Messages to and from the API's JSON. Integers travel as text, so 64 bits stay exact."""

import base64
import dataclasses
import functools
from types import UnionType
from typing import Any, get_args, get_origin, get_type_hints


@functools.cache
def _fields(message: Any) -> list[tuple[str, str, Any, Any]]:
    """Gives each field's name in Python and in JSON, its type without None, and its default."""
    types = {name: get_args(t)[0] if isinstance(t, UnionType) else t for name, t in get_type_hints(message).items()}
    return [(f.name, f.name.removesuffix("_"), types[f.name], f.default) for f in dataclasses.fields(message)]


def encode(kind: Any, value: Any, name: str = "the request") -> Any:
    """Refuses a value of another type. A float such as 12.50 must never be rounded into an amount."""
    base = get_origin(kind) or kind
    if not issubclass(type(value), (int, float) if base is float else base) or (isinstance(value, bool) and base is not bool):
        raise TypeError(f"{name} must be {base.__name__}, not {type(value).__name__}")
    if base in (str, bool, float):
        return value
    if base is int:
        return str(int(value))
    if base is bytes:
        return base64.b64encode(value).decode()
    if base is list:
        return [encode(get_args(kind)[0], item, name) for item in value]
    if base is dict:
        return {key: encode(get_args(kind)[1], item, name) for key, item in value.items()}
    return {wire: encode(t, item, own) for own, wire, t, default in _fields(kind) if (item := getattr(value, own)) is not default}


def decode(kind: Any, value: Any) -> Any:
    """Ignores the fields that a later release has added."""
    if kind in (str, bool, int, float):
        return kind(value)
    if kind is bytes:
        return base64.b64decode(value)
    if get_origin(kind) is list:
        return [decode(get_args(kind)[0], item) for item in value]
    if get_origin(kind) is dict:
        return {key: decode(get_args(kind)[1], item) for key, item in value.items()}
    return kind(**{own: decode(t, value[wire]) for own, wire, t, _ in _fields(kind) if value.get(wire) is not None})


def seconds(duration: str | None) -> float:
    return float(duration.removesuffix("s")) if duration else 0.0
