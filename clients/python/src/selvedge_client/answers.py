"""Tells a gateway's answer to one request from any other page with a status of success.

Each reader gives what the answer says, or raises `WrongAnswerError`.
"""

import json
from dataclasses import dataclass
from datetime import datetime
from email.utils import parsedate_to_datetime
from typing import Any

from blake3 import blake3
from urllib3 import BaseHTTPResponse

from .errors import WrongAnswerError


@dataclass(frozen=True)
class Reply:
    """What a role's method returned, and the generation that ran it."""

    value: Any
    generation: int


def version(response: BaseHTTPResponse) -> str:
    """The number of the version that an answer is from."""
    if not (number := response.headers.get("Selvedge-Version", "")).isdecimal():
        raise _foreign(response)
    return number


def fabric(response: BaseHTTPResponse) -> str:
    """The id of the fabric that a list of datasets is from."""
    if not (number := response.headers.get("Selvedge-Fabric", "")).isdecimal():
        raise _foreign(response)
    return number


def date(response: BaseHTTPResponse) -> datetime:
    """The date of the file that an answer is from."""
    version(response)
    try:
        return parsedate_to_datetime(response.headers.get("Last-Modified", ""))
    except ValueError:
        raise _foreign(response) from None


def stretch(response: BaseHTTPResponse, wanted: range) -> bytes:
    """What is given as a file's `wanted` bytes, unchecked. A server may send all of the file."""
    is_cut = "Content-Range" in response.headers or len(response.data) == len(wanted)
    return response.data if is_cut else response.data[wanted.start : wanted.stop]


def chunk(response: BaseHTTPResponse, name: str) -> bytes:
    """The bytes that have the hash `name`."""
    if (actual := blake3(response.data).hexdigest()) != name.lower():
        raise WrongAnswerError(f"the bytes of the chunk {name} have the hash {actual}")
    return response.data


def capture(response: BaseHTTPResponse) -> bytes:
    """A role's capture. Its first line is followed by the hash of the rest."""
    title, _, rest = response.data.partition(b"\n")
    if not title.startswith(b"selvedge-capture ") or blake3(rest[32:]).digest() != rest[:32]:
        raise _foreign(response)
    return response.data


def bundle(
    response: BaseHTTPResponse,
) -> tuple[list[tuple[dict[str, Any], bytes | None]], str | None]:
    """Some of the entries under a folder, each small file with its bytes, and the next query."""
    version(response)
    line, _, bodies = response.data.partition(b"\n")
    found, at = [], 0
    try:
        index = json.loads(line)
        for entry in index["entries"]:
            data = None
            if entry["type"] == "file" and entry["bytes"] <= index["most_bytes"]:
                data, at = bodies[at : at + entry["bytes"]], at + entry["bytes"]
                if blake3(data).hexdigest() != entry["hash"]:
                    raise WrongAnswerError(f"the bytes of {entry['name']!r} have another hash")
            found.append((entry, data))
        return found, index["next"]
    except (ValueError, KeyError, TypeError):
        raise _foreign(response) from None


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
