"""Sends each request to one peer after another, until one gives a final answer."""

import json
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from http import HTTPStatus
from typing import Protocol, TypeVar
from urllib.parse import quote

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from . import answers
from .errors import RefusedError, RequestError, UnknownOutcomeError, WrongAnswerError
from .keys import header_of
from .uploads import BUFFERED_BYTES, POOLS, Wait, on_its_way

FIRST_PAUSE = 0.02
LONGEST_PAUSE = 1.0
# A `Retry-After` up to this long is waited for even if patience runs out meanwhile.
SHORT_WAIT = 10.0
# A body is sent in blocks, and one of up to this size needs no `Wait`.
BLOCK_BYTES = 1 << 16
TRANSIENT = (HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT)
# Whoever gives one of these has not read the request, and so has not passed it on.
TOO_LONG = (HTTPStatus.REQUEST_URI_TOO_LONG, HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE)
# The code of an answer that is not a gateway's. It does not say whether the request ran.
FOREIGN = "http"

T = TypeVar("T")


class Blocks(Protocol):
    """A body that gives its blocks from the start each time that it is iterated."""

    def __len__(self) -> int: ...

    def __iter__(self) -> Iterator[bytes]: ...


class Transport:
    """Connections to some gateways. It keeps to one while that answers, and is not late."""

    def __init__(
        self, peers: Sequence[str], token: str, ca_file: str | None, timeout: float, patience: float
    ) -> None:
        if isinstance(peers, str) or not peers:
            raise ValueError("give a list of one or more peers")
        if not all(peer.startswith(("http://", "https://")) for peer in peers):
            raise ValueError("a peer's address begins with http:// or https://")
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("a token has only printable ASCII characters")
        self.patience = patience
        self._timeout = timeout
        self._peers = [peer.rstrip("/") for peer in peers]
        self._current = 0
        self._authorization = {"Authorization": f"Bearer {token}"}
        # Reading the file now reports a bad one as such, and not as a peer's failure.
        tls = None if ca_file is None else ssl.create_default_context(cafile=ca_file)
        self._new_pool = partial(urllib3.PoolManager, maxsize=16, ssl_context=tls, retries=False)
        self._pools: dict[int, urllib3.PoolManager] = {}

    @property
    def _pool(self) -> urllib3.PoolManager:
        """This process's connections. A fork that used its parent's would read others' answers."""
        process = os.getpid()
        if process not in self._pools:
            pool = self._new_pool()
            pool.pool_classes_by_scheme = POOLS
            self._pools.setdefault(process, pool)
        return self._pools[process]

    def close(self) -> None:
        """Closes the idle connections."""
        self._pool.clear()

    def move_on(self) -> None:
        """Has the next request begin with another peer."""
        self._current += 1

    def _is_there(self, peer: str, seconds: float) -> bool:
        with suppress(HTTPError):
            timeout = urllib3.Timeout(total=seconds)
            answer = self._pool.request("GET", peer + "/healthz", timeout=timeout, redirect=False)
            return answer.status == HTTPStatus.OK
        return False

    def request(
        self,
        method: str,
        path: str | Callable[[], str],
        read: Callable[[urllib3.BaseHTTPResponse], T],
        body: bytes | Blocks = b"",
        *,
        key: str | None = None,
        headers: Mapping[str, str] | None = None,
        is_stamped: bool = False,
        is_commit: bool = False,
        is_watch: bool = False,
    ) -> T:
        """Gives what `read` makes of a success.

        A `path` that is a function is asked at each try.
        An answer that `read` finds wrong sends it on, until every peer has given one.
        If it `is_stamped`, a try that is held up on its way is refused.
        A commit may take as long as a large body, and no refusal speaks for its earlier tries.
        A watch only reads, and its body is left for the caller.
        """
        headers = {**self._authorization, "Accept": "application/json", **(headers or {})}
        if key is not None:
            headers |= {"Idempotency-Key": header_of(key), "Content-Type": "application/json"}
        if body and isinstance(body, bytes):
            headers["Content-Length"] = str(len(body))
        size = BUFFERED_BYTES if is_commit else len(body)
        is_long = size > BLOCK_BYTES
        silence = self._timeout + (0 if is_long else on_its_way(size))
        timeout = urllib3.Timeout(connect=self._timeout, read=silence)
        turn, pause, may_have_run = self._current, FIRST_PAUSE, False
        deadline, not_before = None, [0.0] * len(self._peers)
        wrong: dict[str, str] = {}
        only_reads = method == "GET" or is_watch
        while True:
            peer = self._peers[turn % len(self._peers)]
            try:
                send = partial(
                    self._pool.request, headers=self._authorization, timeout=timeout, redirect=False
                )
                response = send("GET", peer + "/v1/stamp") if is_stamped else None
                if response is None or response.status < HTTPStatus.MULTIPLE_CHOICES:
                    stamped = headers | _stamp_in(response)
                    send = partial(send, headers=stamped, preload_content=not is_watch)
                    limits = Wait(self._timeout, size, partial(self._is_there, peer))
                    with limits.applied() if is_long else nullcontext():
                        response = send(
                            method, peer + (path() if callable(path) else path), body=_blocks(body)
                        )
                if "Selvedge-Late" in response.headers:
                    self._current = turn + 1
                if response.status < HTTPStatus.MULTIPLE_CHOICES:
                    return read(response)
                if only_reads and response.status < HTTPStatus.BAD_REQUEST:
                    # Only a gateway's redirect names a version. A proxy's shows no folder.
                    answers.version(response)
                error = _error_of(response)
                cause = f"{peer}: {error}"
                if not _is_transient(error):
                    # An earlier try may be the very change that has made this one outdated.
                    is_partial = (
                        is_commit
                        or error.status == HTTPStatus.PRECONDITION_FAILED
                        or (key and not _speaks_for_the_key(response, error))
                    )
                    if (error.code == FOREIGN and not only_reads) or (may_have_run and is_partial):
                        raise UnknownOutcomeError(cause, key) from error
                    raise error
                may_have_run |= error.code != "refused"
                if "Selvedge-Needs-Operator" in response.headers and not may_have_run:
                    raise RefusedError(cause)
                if "Selvedge-Fetched" in response.headers:
                    # A mirror's fetch is moving, and the gateway has waited for it.
                    deadline, pause = None, FIRST_PAUSE
                    continue
                not_before[turn % len(self._peers)] = time.monotonic() + _retry_after(response)
            except WrongAnswerError as answer:
                cause = wrong[peer] = f"{peer}: {answer}"
                may_have_run = True
            except HTTPError as broken:
                cause = f"{peer}: {broken}"
                may_have_run |= not _was_never_sent(broken)

            # Patience runs from the first failure, or a long upload would get no second try.
            now = time.monotonic()
            deadline = deadline or now + self.patience
            turn, wait = _next_turn(turn, [max(at - now, 0) for at in not_before])
            is_futile = wrong.keys() >= {*self._peers}
            if is_futile or now >= deadline or wait > max(deadline - now, SHORT_WAIT):
                if wrong and only_reads:
                    raise WrongAnswerError("; ".join(wrong.values()))
                raise UnknownOutcomeError(cause, key) if may_have_run else RefusedError(cause)
            self._current = turn
            time.sleep(wait + random.uniform(pause / 2, pause))
            pause = min(2 * pause, LONGEST_PAUSE)


def segment(name: str) -> str:
    """One step of a path. Dots are escaped too, or the name `..` would be a step up."""
    return quote(name, safe="", errors="surrogateescape").replace(".", "%2E")


def _stamp_in(response: urllib3.BaseHTTPResponse | None) -> dict[str, str]:
    if response is None:
        return {}
    return {"Selvedge-Stamp": str(answers.fields(response, "stamp")["stamp"])}


def _blocks(body: bytes | Blocks) -> bytes | Iterator[bytes] | None:
    if not isinstance(body, bytes):
        return iter(body)
    if len(body) <= BLOCK_BYTES:
        return body or None
    return (body[at : at + BLOCK_BYTES] for at in range(0, len(body), BLOCK_BYTES))


def _next_turn(turn: int, waits: Sequence[float]) -> tuple[int, float]:
    """The next of the peers that may be asked soonest, and how long it must be left alone."""
    turn = min(range(turn + 1, turn + 1 + len(waits)), key=lambda later: waits[later % len(waits)])
    return turn, waits[turn % len(waits)]


def _retry_after(response: urllib3.BaseHTTPResponse) -> float:
    with suppress(HTTPError):
        return urllib3.Retry().get_retry_after(response) or 0
    return 0


def _is_transient(error: RequestError) -> bool:
    if error.code != FOREIGN:
        return error.status in TRANSIENT and error.code != "origin_failed"
    is_busy = error.status in (HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.TOO_MANY_REQUESTS)
    return is_busy or error.status >= HTTPStatus.INTERNAL_SERVER_ERROR


def _speaks_for_the_key(response: urllib3.BaseHTTPResponse, error: RequestError) -> bool:
    """Only the role's own answer holds for a call's earlier attempts too.

    No key remembers an answer under generation 0, such as that of an owner whose build lacks the
    method or can't read the argument. Only a read of a role that has never run is rejected there.
    """
    generation = response.headers.get("Selvedge-Generation")
    return generation is not None and (generation != "0" or error.status == HTTPStatus.CONFLICT)


def _was_never_sent(error: HTTPError) -> bool:
    is_untrusted = any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args)
    return is_untrusted or isinstance(error, ConnectTimeoutError)


def _error_of(response: urllib3.BaseHTTPResponse) -> RequestError:
    if response.status in TOO_LONG:
        cause = "the request's head is too long, as when one commit deletes hundreds of paths"
        return RequestError(response.status, "too_large", cause)
    try:
        answer = json.loads(response.data)
        return RequestError(response.status, answer["error"], answer["cause"])
    except (ValueError, KeyError, TypeError):
        # Something in between has answered, such as a proxy.
        return RequestError(response.status, FOREIGN, repr(response.data[:200]))
