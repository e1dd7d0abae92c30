"""Reads part of a file, through peers that fail and proxies that ignore or shorten ranges."""

import re
import time
from collections.abc import Iterator
from http import HTTPStatus

from urllib3 import BaseHTTPResponse
from urllib3.exceptions import HTTPError

from .errors import RefusedError, RequestError, WrongAnswerError
from .transport import Transport

PIECE_BYTES = 1 << 18


def download(transport: Transport, path: str, start: int, stop: int | None) -> Iterator[bytes]:
    """Yields the bytes from `start` up to `stop`, or to the file's end if that comes first."""
    progressed = time.monotonic()
    while stop is None or start < stop:
        last = "" if stop is None else stop - 1
        # An empty file has no range, so a whole file is asked for without one.
        headers = {"Range": f"bytes={start}-{last}"} if start or stop else {}
        try:
            response = transport.request("GET", path, headers=headers, stream=True)
        except RequestError as error:
            if error.code == "bad_range":
                return
            raise
        try:
            at, size = _extent(response, start)
            # Waiting for whole pieces would drop the last bytes before a cut.
            while piece := response.read1(PIECE_BYTES):
                wanted = piece[max(start - at, 0) : None if stop is None else stop - at]
                at += len(piece)
                if wanted:
                    start += len(wanted)
                    yield wanted
                    progressed = time.monotonic()
                if start == stop:
                    return
            if size is None or start >= size:
                return
        except HTTPError:
            transport.move_on()
        finally:
            response.close()
        if time.monotonic() - progressed > transport.patience:
            raise RefusedError(f"no peer gives byte {start} of {path}")


def _extent(response: BaseHTTPResponse, start: int) -> tuple[int, int | None]:
    """Where the body begins in the file, and the file's size unless the body is all of it."""
    if response.status == HTTPStatus.OK:
        if "Content-Length" not in response.headers and not response.chunked:
            raise WrongAnswerError("the answer has no length, so a cut would go unnoticed")
        return 0, None
    given = response.headers.get("Content-Range", "")
    match = re.fullmatch(r"bytes (\d+)-(\d+)/(\d+)", given)
    if not match or not int(match[1]) <= start <= int(match[2]):
        raise WrongAnswerError(f"byte {start} was asked for, and the answer's range is {given!r}")
    return int(match[1]), int(match[3])
