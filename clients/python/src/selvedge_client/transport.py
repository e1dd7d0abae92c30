"""Sends each request to one peer after another, until one gives a final answer."""

import json
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from typing import IO

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from .errors import RefusedError, RequestError, UnknownOutcomeError

FIRST_PAUSE = 0.02
LONGEST_PAUSE = 1.0
TRANSIENT = (HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT)


class Transport:
    """Connections to some gateways. It keeps to one for as long as that answers."""

    def __init__(
        self, peers: Sequence[str], token: str, ca_file: str | None, timeout: float, patience: float
    ) -> None:
        if isinstance(peers, str) or not peers:
            raise ValueError("give a list of one or more peers")
        if not all(peer.startswith(("http://", "https://")) for peer in peers):
            raise ValueError("a peer's address begins with http:// or https://")
        self.patience = patience
        self._peers = [peer.rstrip("/") for peer in peers]
        self._current = 0
        self._authorization = {"Authorization": f"Bearer {token}"}
        # Reading the file now reports a bad one as such, and not as a peer's failure.
        tls = None if ca_file is None else ssl.create_default_context(cafile=ca_file)
        self._pool = urllib3.PoolManager(
            maxsize=16, ssl_context=tls, timeout=timeout, retries=False, blocksize=1 << 18
        )

    def close(self) -> None:
        """Closes the idle connections."""
        self._pool.clear()

    def move_on(self) -> None:
        """Makes the next request start at another peer, after a pause."""
        self._current += 1
        time.sleep(FIRST_PAUSE)

    def request(
        self,
        method: str,
        path: str,
        body: bytes | IO[bytes] | None = None,
        headers: Mapping[str, str] | None = None,
        *,
        stream: bool = False,
    ) -> urllib3.BaseHTTPResponse:
        """Gives a successful response. The request must be safe to send more than once."""
        headers = {**self._authorization, **(headers or {})}
        start = 0 if isinstance(body, bytes | None) else body.tell()
        turn, pause, may_have_run = self._current, FIRST_PAUSE, False
        key, deadline = headers.get("Idempotency-Key"), None
        while True:
            peer = self._peers[turn % len(self._peers)]
            try:
                response = self._pool.request(
                    method, peer + path, body=body, headers=headers, preload_content=not stream
                )
                if response.status < HTTPStatus.MULTIPLE_CHOICES:
                    return response
                error = _error_of(response)
                cause = f"{peer}: {error}"
                if response.status not in TRANSIENT:
                    # Only the role's own answer speaks for a call's earlier attempts too.
                    if key and may_have_run and "Selvedge-Generation" not in response.headers:
                        raise UnknownOutcomeError(cause, key) from error
                    raise error
                may_have_run |= error.code != "refused"
            except HTTPError as broken:
                cause = f"{peer}: {broken}"
                may_have_run |= not _was_never_sent(broken)

            # Patience runs from the first failure, or a long upload would get no second try.
            deadline = deadline or time.monotonic() + self.patience
            if time.monotonic() >= deadline:
                if may_have_run:
                    raise UnknownOutcomeError(cause, key)
                raise RefusedError(cause)
            self._current = turn = turn + 1
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE)
            if not isinstance(body, bytes | None):
                body.seek(start)


def _was_never_sent(error: HTTPError) -> bool:
    is_untrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
    return is_untrusted or isinstance(error, ConnectTimeoutError)


def _error_of(response: urllib3.BaseHTTPResponse) -> RequestError:
    try:
        answer = json.loads(response.data)
        return RequestError(response.status, answer["error"], answer["cause"])
    except (ValueError, KeyError, TypeError):
        # Something in between has answered, such as a proxy.
        return RequestError(response.status, "http", repr(response.data[:200]))
