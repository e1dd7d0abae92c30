"""Follows a gateway's server-sent events, from one peer to the next."""

import json
import time
from collections.abc import Generator, Iterator
from contextlib import closing, suppress
from typing import Any

from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from .errors import RequestError, WrongAnswerError
from .transport import FIRST_PAUSE, TRANSIENT, Transport


def watch(
    transport: Transport, path: str, body: bytes | None = None, last: str = ""
) -> Generator[Any, None, None]:
    """Yields each event's data once. `last` is the id of an event that the caller has had."""
    method = "GET" if body is None else "POST"
    while True:
        headers = {"Accept": "text/event-stream", "Last-Event-ID": last}
        response = transport.request(
            method, f"{path}?watch", _stream, body or b"", headers=headers, is_watch=True
        )
        with closing(response), suppress(HTTPError):
            for event in _events(response):
                data, last = json.loads(event["data"]), event.get("id", last)
                if "event" not in event:
                    yield data
                elif data["status"] not in TRANSIENT:
                    raise RequestError(data["status"], data["error"], data["cause"])
        transport.move_on()
        time.sleep(FIRST_PAUSE)


def _stream(response: BaseHTTPResponse) -> BaseHTTPResponse:
    if response.headers.get("Content-Type") != "text/event-stream":
        response.close()
        raise WrongAnswerError("the answer is not a stream of events")
    return response


def _events(response: BaseHTTPResponse) -> Iterator[dict[str, str]]:
    """Only whole events count, since a connection may break anywhere."""
    rest = b""
    while block := response.read1(1 << 20):
        *whole, rest = (rest + block).split(b"\n\n")
        for text in whole:
            fields = (line.partition(": ") for line in text.decode().split("\n"))
            if event := {name: value for name, found, value in fields if name and found}:
                yield event
