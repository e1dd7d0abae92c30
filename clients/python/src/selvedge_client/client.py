"""Chunks, files and calls to roles."""

import json
import os
from collections.abc import Generator, Iterator, Mapping, Sequence
from contextlib import nullcontext
from pathlib import Path
from typing import IO, Any, Literal, Self, TypedDict, cast
from urllib.parse import urlencode

from blake3 import blake3

from . import answers, watches
from .answers import Reply
from .archive import UnreadableError
from .datasets import Datasets
from .errors import RefusedError, RequestError, UnknownOutcomeError
from .files import Upload, download
from .keys import SERIES, Keys
from .transport import Transport, segment

_ROLES_PER_PAGE = 1000


class Placement(TypedDict):
    """Where a role is in one view."""

    role: str
    view: int
    owner: str | None
    holders: list[str]


class Pin(TypedDict):
    """A live pin, and the role that made it unless a person did."""

    id: int
    name: str
    role: str | None


class Client:
    """A fabric, reached through the gateways of `peers`, which are tried in that order.

    `timeout` is how long one peer may be silent, and `patience` is how long a request is retried
    after its first failure. Both are in seconds.
    """

    def __init__(
        self,
        peers: Sequence[str],
        token: str,
        *,
        ca_file: str | None = None,
        timeout: float = 12.0,
        patience: float = 30.0,
    ) -> None:
        self._transport = Transport(peers, token, ca_file, timeout, patience)
        self._keys = Keys()
        self.datasets = Datasets(self._transport)

    @classmethod
    def local(cls, folder: str | os.PathLike[str] = "selvedge-data") -> Self:
        """The fabric that `selvedge up` runs in `folder`."""
        fabric = json.loads(Path(folder, "fabric.json").read_bytes())
        return cls([f"http://{peer['http']}" for peer in fabric["peers"]], fabric["token"])

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections."""
        self._transport.close()

    def put(self, data: bytes, *, pin: int | None = None) -> str:
        """Stores a chunk of up to 4 MiB until `pin` is dropped, or for good, and gives its hash."""
        name, path = blake3(data).hexdigest(), _pinned("/v1/chunks", pin)
        self._transport.request("POST", path, lambda it: answers.fields(it, hash=name), bytes(data))
        return name

    def get(self, name: str) -> bytes | None:
        """Reads the chunk with this hash. `None` means that it is certainly absent."""
        try:
            return self._fetch(name)
        except RequestError as error:
            # A path that does not exist has the same code, and names no chunk.
            if error.code == "not_found" and f"chunk {name.lower()} " in error.cause:
                return None
            raise

    def call(
        self,
        role: str,
        method: str,
        arguments: Mapping[str, object] | None = None,
        *,
        key: str | None = None,
    ) -> Reply:
        """Runs a method of the role `KIND/NAME` once. Calls with the same `key` count as one."""
        # A key is only good for the same bytes, whatever order the arguments were given in.
        body = json.dumps(dict(sorted((arguments or {}).items())), allow_nan=False).encode()
        # A series' key comes from an `UnknownOutcomeError`, whose call had no key of the caller's.
        if key is not None and not key.startswith(SERIES):
            body = json.dumps(json.loads(body), sort_keys=True).encode()
        path = f"/v1/roles/{_role_path(role)}/{segment(method)}"
        is_stamped = method.startswith("$") or role.startswith(
            ("dataset-catalog/", "token-directory/")
        )
        with self._keys.next() if key is None else nullcontext(key) as sent:
            try:
                return self._transport.request(
                    "POST", path, answers.reply, body, key=sent, is_stamped=is_stamped
                )
            except RefusedError as refusal:
                if key is None:
                    raise
                cause = f"this try was refused, but an earlier one may have run: {refusal}"
                raise UnknownOutcomeError(cause, key) from refusal

    def watch(
        self, role: str, method: str, arguments: Mapping[str, object] | None = None
    ) -> Generator[Any, None, None]:
        """Yields a read-only method's result, and again whenever it has changed.

        It may leave a result out, and never goes back to an earlier state.
        """
        body = json.dumps(dict(arguments or {}), allow_nan=False).encode()
        path = f"/v1/roles/{_role_path(role)}/{segment(method)}"
        return watches.watch(self._transport, path, body)

    def roles(self, kind: str | None = None) -> Iterator[dict[str, Any]]:
        """Yields the roles that have state, in order of address."""
        query = {"limit": str(_ROLES_PER_PAGE)} | ({} if kind is None else {"kind": kind})
        while True:
            path = f"/v1/stored-roles?{urlencode(query)}"
            page = self._ask("GET", path, "roles")["roles"]
            yield from page
            if len(page) < _ROLES_PER_PAGE:
                return
            query["after"] = page[-1]["role"]

    def delete_role(self, role: str) -> None:
        """Deletes a role's state and timers for good. It needs the admin token."""
        self.call(role, "$delete")

    def suspend(self, role: str) -> None:
        """Runs none of a role's code until it is resumed. It needs the admin token."""
        self.call(role, "$suspend")

    def resume(self, role: str) -> None:
        """Ends a suspension, and brings back methods that were set aside."""
        self.call(role, "$resume")

    def show_role(self, role: str, limit: int = 20) -> dict[str, Any]:
        """A role's value, kept failures, and the first of all else that it has. For admins."""
        path = f"/v1/roles/{_role_path(role)}?limit={int(limit)}"
        return self._ask("GET", path, "value", "failures", role=role)

    def capture_role(self, role: str, *, failures_only: bool = False) -> bytes:
        """A file for the command `replay`, with a role's failures and recent turns. For admins."""
        path = f"/v1/captures/{_role_path(role)}?failures_only={json.dumps(bool(failures_only))}"
        return self._transport.request("GET", path, answers.capture)

    def forget_failures(self, role: str) -> None:
        """Drops the failed turns that a role keeps. It needs the admin token."""
        self.call(role, "$forget")

    def put_file(self, file: IO[bytes], *, pin: int | None = None) -> str:
        """Stores the rest of a seekable file, of any size, and gives its name.

        A failure leaves the file's position where it was, so the call can be repeated.
        """
        upload = Upload(file)
        try:
            answer = self._transport.request(
                "POST",
                _pinned("/v1/files", pin),
                lambda it: answers.fields(it, hash=upload.name),
                upload,
            )
        except BaseException as failure:
            upload.rewind()
            if isinstance(failure, UnreadableError):
                raise failure.error from None
            raise
        return str(answer["hash"])

    def read_file(self, name: str, start: int = 0, stop: int | None = None) -> Iterator[bytes]:
        """Yields a file's bytes from `start` up to `stop`, each part once it matches its hash."""
        if start < 0 or (stop is not None and stop < start):
            raise ValueError(f"there are no bytes from {start} to {stop}")
        yield from download(self._fetch, name, start, stop)

    def create_pin(self, name: str) -> int:
        """Makes a pin, or finds the live one with this name, and gives its id."""
        return int(self._ask("PUT", f"/v1/pins/{segment(name)}", "id", name=name)["id"])

    def pins(self) -> list[Pin]:
        """The live pins, oldest first."""
        return cast("list[Pin]", self._ask("GET", "/v1/pins", "view", "pins")["pins"])

    def drop_pin(self, pin: int, *, for_good: bool = False) -> None:
        """Drops a pin, which frees the chunks that have no other. A role's takes `for_good`."""
        query = "?for_good=true" if for_good else ""
        self._ask("DELETE", f"/v1/pins/{segment(str(pin))}{query}", dropped=int(pin))

    def take_down(self, name: str) -> None:
        """Erases a chunk whatever its pins, and refuses it from then on."""
        self._ask("PUT", f"/v1/takedowns/chunks/{segment(name)}", "chunks", hash=name.lower())

    def take_down_file(
        self, name: str, mode: Literal["name-only", "erase-parts"] | None = None
    ) -> None:
        """Refuses a file for good. One that has parts needs a `mode`, since others may share them.

        `name-only` records the parts and leaves them. `erase-parts` erases them, then or later,
        which breaks every other file that has one.
        """
        query = "" if mode is None else f"?mode={segment(mode)}"
        path = f"/v1/takedowns/files/{segment(name)}{query}"
        self._ask("PUT", path, "chunks", hash=name.lower())

    def space(self) -> dict[str, Any]:
        """The space that chunks take, by pin, peer and site."""
        return self._ask("GET", "/v1/space", "total", "pins")

    def placement(self, role: str) -> Placement:
        """Who holds and owns a role."""
        path = f"/v1/placement/roles/{_role_path(role)}"
        return cast("Placement", self._ask("GET", path, "holders", role=role))

    def s3_keys(self) -> tuple[str, str]:
        """The access key's id and the secret key with which this token reads datasets over S3."""
        keys = self._ask("GET", "/v1/s3-keys", "AccessKeyId", "SecretAccessKey")
        return keys["AccessKeyId"], keys["SecretAccessKey"]

    def status(self) -> dict[str, Any]:
        """The state of the peer that answers."""
        return self._ask("GET", "/v1/status", "id", "ready")

    def _fetch(self, name: str) -> bytes:
        path = f"/v1/chunks/{segment(name)}"
        return self._transport.request("GET", path, lambda it: answers.chunk(it, name))

    def _ask(self, method: str, path: str, *keys: str, **echoed: object) -> dict[str, Any]:
        return self._transport.request(
            method, path, lambda it: answers.fields(it, *keys, **echoed), is_stamped=method != "GET"
        )


def _pinned(path: str, pin: int | None) -> str:
    return path if pin is None else f"{path}?pin={segment(str(pin))}"


def _role_path(role: str) -> str:
    kind, slash, name = role.partition("/")
    if not slash:
        raise ValueError(f"a role is KIND/NAME, and {role!r} is not")
    return f"{segment(kind)}/{segment(name)}"
