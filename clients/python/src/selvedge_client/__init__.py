"""A client for the HTTP gateway of a Selvedge fabric."""

from .client import Client, Placement, Reply
from .errors import (
    RefusedError,
    RequestError,
    SelvedgeError,
    UnknownOutcomeError,
    WrongAnswerError,
)

__all__ = [
    "Client",
    "Placement",
    "RefusedError",
    "Reply",
    "RequestError",
    "SelvedgeError",
    "UnknownOutcomeError",
    "WrongAnswerError",
]
