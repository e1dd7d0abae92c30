"""A client for the HTTP gateway of a Selvedge fabric."""

from .answers import Reply
from .client import Client, Pin, Placement
from .datasets import Datasets
from .errors import (
    RefusedError,
    RequestError,
    SelvedgeError,
    UnknownOutcomeError,
    WrongAnswerError,
)

__all__ = [
    "Client",
    "Datasets",
    "Pin",
    "Placement",
    "RefusedError",
    "Reply",
    "RequestError",
    "SelvedgeError",
    "UnknownOutcomeError",
    "WrongAnswerError",
]
