"""A client for the HTTP gateway of a Selvedge fabric."""

from .answers import Reply
from .client import Client, Pin, Placement
from .errors import (
    RefusedError,
    RequestError,
    SelvedgeError,
    UnknownOutcomeError,
    WrongAnswerError,
)

__all__ = [
    "Client",
    "Pin",
    "Placement",
    "RefusedError",
    "Reply",
    "RequestError",
    "SelvedgeError",
    "UnknownOutcomeError",
    "WrongAnswerError",
]
