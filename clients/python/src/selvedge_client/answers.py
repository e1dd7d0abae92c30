"""Tells a gateway's answer to one request from any other page with a status of success.

Each reader gives what the answer says, or raises `WrongAnswerError`.
"""

from dataclasses import dataclass
from typing import Any

from blake3 import blake3
from urllib3 import BaseHTTPResponse

from .errors import WrongAnswerError


@dataclass(frozen=True)
class Reply:
    """What a role's method returned, and the generation that ran it."""

    value: Any
    generation: int


@dataclass(frozen=True)
class Stretch:
    """Some bytes of a dataset's file, with the version, and the size and hash of all of it."""

    data: bytes
    version: str
    size: int
    hash: str


def version(response: BaseHTTPResponse) -> str:
    """The number of the version that an answer is from."""
    if not (number := response.headers.get("Selvedge-Version", "")).isdecimal():
        raise _foreign(response)
    return number


def stretch(response: BaseHTTPResponse, wanted: range) -> Stretch:
    """Those of the `wanted` bytes that the file has. A server may send all of it."""
    data, size = response.data, len(response.data)
    if stated := response.headers.get("Content-Range"):
        total = stated.removeprefix(f"bytes {wanted.start}-{wanted.start + size - 1}/")
        if not total.isdecimal() or wanted.start + size != min(wanted.stop, int(total)):
            raise _foreign(response)
        size = int(total)
    else:
        data = data[wanted.start : wanted.stop]
    return Stretch(data, version(response), size, response.headers.get("ETag", "").strip('"'))


def chunk(response: BaseHTTPResponse, name: str) -> bytes:
    """The bytes that have the hash `name`."""
    if (actual := blake3(response.data).hexdigest()) != name.lower():
        raise WrongAnswerError(f"the bytes of the chunk {name} have the hash {actual}")
    return response.data


def fields(response: BaseHTTPResponse, *keys: str, **echoed: object) -> dict[str, Any]:
    """A JSON object that has `keys`, and that repeats the `echoed` values of its request."""
    answer = _json(response)
    if not isinstance(answer, dict) or not answer.keys() >= {*keys, *echoed}:
        raise _foreign(response)
    for key, value in echoed.items():
        if value is None or answer[key] != value:
            raise WrongAnswerError(f"the answer should have the {key} {value}, not {answer[key]}")
    return answer


def reply(response: BaseHTTPResponse) -> Reply:
    """A role's reply. Only a stated length shows that it is whole, since a cut number is JSON."""
    generation = response.headers.get("Selvedge-Generation", "")
    if not generation.isdecimal() or not ("Content-Length" in response.headers or response.chunked):
        raise _foreign(response)
    return Reply(_json(response), int(generation))


def _json(response: BaseHTTPResponse) -> object:
    try:
        return response.json()
    except ValueError:
        raise _foreign(response) from None


def _foreign(response: BaseHTTPResponse) -> WrongAnswerError:
    return WrongAnswerError(f"the answer is not a gateway's: {response.data[:200]!r}")
