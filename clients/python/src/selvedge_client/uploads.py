"""Connections that tell a gateway which is passing a long body on from one that hangs.

Both take no more bytes and give no answer. Only the first answers other requests meanwhile.
"""

import http.client
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

# A body that has been handed over may still be on its way, in sockets and from the gateway to its
# holders. Up to this much of it is given the time that 1 Mbit/s needs.
BUFFERED_BYTES = 16 << 20
SLOWEST_BYTES_PER_S = 125_000
# How often each byte crosses the gateway's line.
COPIES = 3

T = TypeVar("T")


def on_its_way(size: int) -> float:
    """The seconds for which the last of so many bytes may be under way on one line."""
    return min(size, BUFFERED_BYTES) / SLOWEST_BYTES_PER_S


@dataclass
class Wait:
    """The limits of one try. `is_there` gives the gateway some seconds for a sign of life."""

    timeout: float
    size: int
    is_there: Callable[[float], bool]
    sent: int = 0

    @contextmanager
    def applied(self) -> Iterator[None]:
        """Has it hold for this thread's requests."""
        token = _WAIT.set(self)
        try:
            yield
        finally:
            _WAIT.reset(token)

    def outlast(self, sock: socket.socket, silence: float, step: Callable[[], T]) -> T:
        """Repeats a step that times out, until the gateway has been silent for too long."""
        heard = time.monotonic()
        end = heard + self.timeout + COPIES * on_its_way(self.size)
        sock.settimeout(self.timeout / 2)
        while True:
            try:
                return step()
            except TimeoutError:
                if Context().run(self.is_there, self.timeout / 2):
                    heard = time.monotonic()
                if time.monotonic() >= min(heard + silence, end):
                    break
        # It may have moved while it was asked.
        sock.settimeout(self.timeout / 100)
        return step()


_WAIT: ContextVar[Wait | None] = ContextVar("wait", default=None)


def _response(sock: socket.socket, **options: Any) -> http.client.HTTPResponse:
    def begun() -> http.client.HTTPResponse:
        # One that has timed out can't be read again, but has taken no byte.
        response = http.client.HTTPResponse(sock, **options)
        try:
            response.fp.peek(1)
        except BaseException:
            response.close()
            raise
        return response

    if (wait := _WAIT.get()) is None:
        return http.client.HTTPResponse(sock, **options)
    response = wait.outlast(sock, wait.timeout + on_its_way(wait.sent), begun)
    sock.settimeout(wait.timeout)
    return response


class _Connection(HTTPConnection):
    response_class = staticmethod(_response)  # type: ignore[assignment]

    def send(self, data: Any) -> None:
        if (wait := _WAIT.get()) is None or self.sock is None:
            return super().send(data)
        left = memoryview(data)
        wait.sent += len(left)
        while left:
            left = left[wait.outlast(self.sock, wait.timeout, partial(self.sock.send, left)) :]
        return None


class _TlsConnection(_Connection, HTTPSConnection):
    """Reads the answer of a gateway that has refused a long body and closed, as plain HTTP does."""

    def request(self, *arguments: Any, **options: Any) -> None:
        try:
            super().request(*arguments, **options)
        except ssl.SSLEOFError as closed:
            raise BrokenPipeError from closed


class _Pool(urllib3.HTTPConnectionPool):
    ConnectionCls = _Connection


class _TlsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _TlsConnection


POOLS = {"http": _Pool, "https": _TlsPool}
