"""An HTTP client that writes down everything it sends and gets."""

import hashlib
import json
import socket
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, IncompleteRead
from typing import Any

from .blake3 import blake3
from .fabric import Fabric
from .history import BROKEN, HUNG, UNSENT, History, Request, Sighting

# A gateway gives up after 10 s, and no peer is paused for longer than 15 s.
PATIENT_S = 30.0
# The most that a request may take once its gateway has CPU again, with the tries of a file's part.
FED_S = 14.0
_LARGEST_HASHED = 2048
# A courier rejects, or panics at, a value that begins so.
DOOMS = {"reject-": 409, "panic-": 500}
# Each value of this list is sent with ballast, which the history leaves out.
HEAVY, _BALLAST = "list/heavy", "." * 900_000
_ACTS = {
    "pin": ("PUT", "/v1/pins"),
    "drop": ("DELETE", "/v1/pins"),
    "takedown": ("PUT", "/v1/takedowns/chunks"),
    "fetch": ("GET", "/v1/chunks"),
    "fetch-cached": ("GET", "/v1/chunks"),
}


class Lenient(socket.socket):
    """A socket whose timeout, when it comes, is put off by as long as `reprieve` says."""

    reprieve: Callable[[], float]

    def recv_into(self, *args: Any, **options: Any) -> int:
        receive = super().recv_into
        return self._persist(lambda: receive(*args, **options))

    def sendall(self, data: Any, flags: int = 0, /) -> None:
        rest, patience = memoryview(data), self.gettimeout() or 0
        end = time.monotonic() + patience
        while rest:
            rest = rest[self._persist(partial(self.send, rest, flags), end) :]

    def _persist(self, step: Callable[[], int], end: float = 0) -> int:
        patience = self.gettimeout() or 0
        end = end or time.monotonic() + patience
        try:
            while (left := max(end - time.monotonic(), self.reprieve())) > 0:
                self.settimeout(left)
                with suppress(TimeoutError):
                    return step()
            raise TimeoutError
        finally:
            self.settimeout(patience)


class Client:
    """For one thread. It keeps a connection to each peer that it has used, and never retries."""

    def __init__(self, fabric: Fabric, history: History, patience: float = PATIENT_S) -> None:
        self._links = [HTTPConnection(h.front, h.http, timeout=patience) for h in fabric.hosts]
        self._fabric, self._history = fabric, history
        # Spaces after an append's JSON make it heavy to carry, and leave the lists small.
        self.padding = 0
        # Whether it waits for a starved gateway to be fed, and `FED_S` more.
        self.outlasts_famine = False
        self._heard = 0.0
        self._silence = HUNG if patience >= PATIENT_S else BROKEN

    def close(self) -> None:
        """Closes the connections. The next request opens a new one."""
        for link in self._links:
            link.close()

    def put(self, peer: int, data: bytes, owed: str = "") -> Request:
        """Stores a chunk."""
        name = _name(data)
        request = Request("put", peer, 0, target=name, value=_digest(data), owed=owed)
        self._record(request, "POST", "/v1/chunks", data)
        request.target = name or request.answer.get("hash", "")
        return request

    def put_file(self, peer: int, data: bytes) -> Request:
        """Stores a file, whose name only the fabric can give."""
        request = Request("put", peer, 0, value=_digest(data), file=True)
        self._record(request, "POST", "/v1/files", data)
        request.target = request.answer.get("hash", "")
        return request

    def get(self, peer: int, name: str, owed: str = "", *, file: bool = False) -> Request:
        """Reads a chunk or a file. One that is `owed` must come from its holders, not a cache."""
        request = Request("get", peer, 0, target=name, owed=owed, file=file)
        self._record(request, "GET", f"/v1/{'files' if file else 'chunks'}/{name}", None)
        return request

    def append(
        self, peer: int, role: str, value: str, *, keyed: bool, retry: bool = False, owed: str = ""
    ) -> Request:
        """Appends a value, which is also the key if there is one."""
        request = Request("append", peer, 0, target=role, value=value, owed=owed)
        request.keyed, request.retry = keyed, retry
        request.doom = next((code for word, code in DOOMS.items() if value.startswith(word)), 0)
        body = json.dumps({"value": value + _BALLAST * (role == HEAVY)}).encode()
        body += b" " * self.padding
        self._record(request, "POST", f"/v1/roles/{role}/append", body)
        if role.startswith("courier/") and request.status != 422:
            # A courier answers only once it has stored the value, so the call is a put as well.
            request.chunk = blake3(value.encode())
            put = replace(request, kind="put", target=request.chunk, value=_digest(value.encode()))
            self._history.requests.append(put)
        return request

    def read(
        self, peer: int, role: str, first: int | None, owed: str = "", kind: str = "read"
    ) -> Request:
        """Reads a list from `first` on, or its last value."""
        request = Request(kind, peer, 0, target=role, first=first, owed=owed)
        body = json.dumps({} if first is None else {"from": first}).encode()
        self._record(request, "POST", f"/v1/roles/{role}/read", body)
        if role == HEAVY and request.ok:
            request.answer["values"] = [v.removesuffix(_BALLAST) for v in request.answer["values"]]
        return request

    def act(self, kind: str, peer: int, target: str, owed: str = "") -> Request:
        """Makes or drops a pin, or takes down or fetches a pinned chunk."""
        request, (method, path) = Request(kind, peer, 0, target=target, owed=owed), _ACTS[kind]
        self._record(request, method, f"{path}/{target}", None, self._history.acts)
        return request

    def pinned_put(self, peer: int, pin: str, data: bytes, owed: str = "") -> Request:
        """Stores a chunk under a pin."""
        request = Request("pinned-put", peer, 0, target=_name(data), pin=pin, owed=owed)
        request.value = _digest(data)
        self._record(request, "POST", f"/v1/chunks?pin={pin}", data, self._history.acts)
        request.target = request.target or request.answer.get("hash", "")
        return request

    def step(self, peer: int, role: str, method: str, key: str) -> Request:
        """Calls a list that gets suspended and deleted. An append's value is its key."""
        request = Request(method, peer, 0, target=role, value=key, keyed=bool(key))
        body = json.dumps({"append": {"value": key}, "read": {"from": 0}}.get(method, {})).encode()
        self._record(request, "POST", f"/v1/roles/{role}/{method}", body, self._history.acts)
        return request

    def look(self, peer: int, subject: str) -> dict[str, Any]:
        """Returns "status", "health", or a placement such as "roles/list/0". Empty if it fails."""
        start = time.monotonic()
        path = f"/v1/placement/{subject}" if "/" in subject else f"/v1/{subject}"
        status, _, body = self.exchange(peer, "GET", path, None, {})
        if status != 200:
            return {}
        answer = _object(body)
        self._history.sightings.append(Sighting(peer, start, time.monotonic(), subject, answer))
        return answer

    def order(self, peer: int, name: str, order: str) -> int:
        """Gives an operator's order about the peer called `name`, and returns the status."""
        status, _, answer = self.exchange(peer, "GET", "/v1/stamp", None, {})
        if status != 200:
            return status
        stamp = {"Selvedge-Stamp": _object(answer)["stamp"]}
        return self.exchange(peer, "POST", f"/v1/peers/{name}/{order}", b"", stamp)[0]

    def ask(
        self, peer: int, method: str, path: str, body: bytes = b"", *, cached: bool = False
    ) -> tuple[int, bytes]:
        """Makes a request that the history leaves out, and returns the status and the body."""
        headers = {} if cached else {"Cache-Control": "no-cache"}
        status, _, answer = self.exchange(peer, method, path, body, headers)
        return status, answer

    def trespass(self, peer: int, path: str, headers: dict[str, str], due: int) -> None:
        """Posts what must be turned down with the status `due`."""
        status = self.exchange(peer, "POST", path, b'{"value": "trespass"}', headers)[0]
        if status != due:
            self._history.let_through.append(
                f"peer {peer} answered {path} with {status}, not {due}"
            )

    def _record(
        self,
        request: Request,
        method: str,
        path: str,
        body: bytes | None,
        record: list[Request] | None = None,
    ) -> None:
        headers = {"Idempotency-Key": request.value} if request.keyed else {}
        if request.kind == "fetch" or (request.kind == "get" and request.owed):
            headers["Cache-Control"] = "no-cache"
        request.start = time.monotonic()
        request.status, head, answer = self.exchange(request.peer, method, path, body, headers)
        request.end = time.monotonic()
        request.heard = self._heard
        request.retry_after = "retry-after" in head
        generation = head.get("selvedge-generation", "")
        request.generation = int(generation) if generation.isdecimal() else None
        request.size = max(len(body or b""), len(answer))
        if method == "GET" and request.ok:
            request.value = _digest(answer)
        else:
            request.answer = _object(answer)
        (self._history.requests if record is None else record).append(request)

    def exchange(
        self, peer: int, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[int, dict[str, str], bytes]:
        """Returns the status, the head and the body. It sends a stamp if it is asked for one."""
        status, head, answer = self._exchange(peer, method, path, body, headers)
        if status == 428 and (stamp := _object(answer).get("stamp")):
            return self._exchange(peer, method, path, body, headers | {"Selvedge-Stamp": stamp})
        return status, head, answer

    def _exchange(
        self, peer: int, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> tuple[int, dict[str, str], bytes]:
        """An empty header is left out."""
        self._heard = 0.0
        link, authorization = self._links[peer], {"Authorization": f"Bearer {self._fabric.token}"}
        try:
            if link.sock is None:
                self._connect(peer)
        except OSError:
            link.close()
            return UNSENT, {}, b""
        try:
            sent = {name: value for name, value in (authorization | headers).items() if value}
            link.request(method, path, body, sent)
            response = link.getresponse()
            head = {name.lower(): value for name, value in response.getheaders()}
            return response.status, head, self._read(response)
        except (OSError, HTTPException) as error:
            link.close()
            return self._silence if isinstance(error, TimeoutError) else BROKEN, {}, b""

    def _connect(self, peer: int) -> None:
        link = self._links[peer]
        link.connect()
        if self.outlasts_famine:
            link.sock = lenient = Lenient(fileno=link.sock.detach())
            lenient.settimeout(link.timeout)
            fed = self._fabric.fed
            lenient.reprieve = lambda: min(fed.get(peer, -FED_S) - time.monotonic(), 0) + FED_S

    def _read(self, response: HTTPResponse) -> bytes:
        """Reads a body, and notes when it last moved."""
        pieces = []
        self._heard = time.monotonic()
        while piece := response.read1(1 << 18):
            pieces.append(piece)
            self._heard = time.monotonic()
        response.close()
        if response.length:
            raise IncompleteRead(b"", response.length)
        return b"".join(pieces)


def _name(data: bytes) -> str:
    """Python is too slow to hash a large chunk, whose name the fabric must give."""
    return blake3(data) if len(data) <= _LARGEST_HASHED else ""


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def _object(body: bytes) -> dict[str, Any]:
    try:
        value = json.loads(body)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}
