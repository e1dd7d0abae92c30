"""Datasets as a read-only fsspec file system: `selvedge://NAME[@VERSION]/PATH`."""

import errno
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property, lru_cache
from http import HTTPStatus
from typing import Any
from urllib.parse import unquote

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem  # type: ignore[import-untyped]

from .client import Client
from .datasets import File
from .errors import RequestError

Info = dict[str, Any]


@contextmanager
def _at(path: str) -> Iterator[None]:
    """Only a certain absence is an `OSError`, since fsspec's users take those for one."""
    try:
        yield
    except RequestError as error:
        if error.code == "not_found":
            raise FileNotFoundError(errno.ENOENT, error.cause, path) from None
        if error.status == HTTPStatus.BAD_REQUEST and error.cause.endswith(" is a folder"):
            raise IsADirectoryError(errno.EISDIR, error.cause, path) from None
        raise


@dataclass
class _Resolved:
    """What each `NAME[@VERSION]` stands for, and how often all were forgotten."""

    versions: dict[str, str] = field(default_factory=dict)
    refreshes: int = 0


# By fabric. fsspec makes a file system for each thread, and libraries such as zarr make their own.
_RESOLVED: dict[str, _Resolved] = {}


class SelvedgeFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """A process resolves `latest` and each tag once, so all it reads of a dataset is one version.

    The arguments are a `Client`'s. With no `peers` it uses the fabric of `selvedge up` in `folder`.
    """

    protocol = "selvedge"

    def __init__(
        self,
        peers: Sequence[str] = (),
        token: str = "",
        *,
        ca_file: str | None = None,
        folder: str | os.PathLike[str] = "selvedge-data",
        **options: Any,
    ) -> None:
        super().__init__(**options)
        terms = {it: options[it] for it in ("timeout", "patience") if it in options}
        client = Client(peers, token, ca_file=ca_file, **terms) if peers else Client.local(folder)
        self._datasets = datasets = client.datasets
        self._found = lru_cache(4096)(lambda address, _refreshes: datasets.open(address))

    @cached_property
    def _resolved(self) -> _Resolved:
        return _RESOLVED.setdefault(self._datasets.fabric(), _Resolved())

    def __reduce__(self) -> tuple[Callable[..., object], tuple[object, ...]]:
        """A worker that is sent a copy reads the same versions, and moves no other task's."""
        versions = dict(self._resolved.versions)
        return _restore, (type(self), self.storage_args, self.storage_options, versions)

    def refresh(self) -> None:
        """Has the process resolve each name again. Open files keep their versions."""
        self._resolved.versions = {}
        self._resolved.refreshes += 1

    def resolve(self, path: str) -> str:
        """The address that it reads for `path`, with the version's number."""
        head, slash, rest = self._strip_protocol(path).partition("/")
        head, versions = head.removesuffix("@latest"), self._resolved.versions
        if head not in versions:
            # A dataset that is not there is no absent file, so this raises no `OSError`.
            versions.setdefault(head, self._datasets.resolve(head))
        return f"{versions[head]}{slash}{rest}"

    def _file(self, path: str) -> File:
        address = self.resolve(path)
        with _at(path):
            return self._found(address, self._resolved.refreshes)

    def modified(self, path: str) -> datetime:
        """A file's date, which rises whenever its bytes change. DuckDB's cache goes by it."""
        return self._file(path).date()

    def info(self, path: str, **_: Any) -> Info:
        path = self._strip_protocol(path)
        if "/" not in path:
            if path:
                self.resolve(path)
            return _folder(path)
        try:
            file = self._file(path)
        except IsADirectoryError:
            return _folder(path)
        return {"name": path, "type": "file", "size": file.size, "hash": file.hash}

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Info] | list[str]:
        path = self._strip_protocol(path)
        if not path:
            found = [_folder(it["name"]) for it in self._datasets.list()]
        elif (info := self.info(path))["type"] == "file":
            found = [info]
        else:
            entries = self._datasets.ls(self.resolve(path), follow=True)
            found = [_entry(path, it) for it in entries]
        return found if detail else [it["name"] for it in found]

    def _type(self, path: str) -> str | None:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return None

    def exists(self, path: str, **_: Any) -> bool:
        """fsspec's own would take an outage for an absence, as would `isfile`."""
        return self._type(path) is not None

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        file = self._file(path)
        wanted = range(file.size)[start:end]
        return b"".join(file.read(wanted.start, wanted.stop)) if wanted else b""

    def _open(self, path: str, mode: str = "rb", **options: Any) -> "_Reader":
        if mode != "rb":
            raise OSError(errno.EROFS, "use datasets.publish or datasets.commit", path)
        return _Reader(self, path, **options)


class _Reader(AbstractBufferedFile):  # type: ignore[misc]
    def __init__(self, system: SelvedgeFileSystem, path: str, **options: Any) -> None:
        self._address = system.resolve(path)
        self._file = system._file(path)
        super().__init__(system, path, **(options | {"size": self._file.size}))

    def __reduce__(self) -> tuple[Callable[..., object], tuple[object, ...]]:
        """A copy reads the same version, though its path may stand for another by now."""
        return _reopen, (self.fs, self._address, self.loc)

    def _fetch_range(self, start: int, end: int) -> bytes:
        return b"".join(self._file.read(start, end))


def _entry(folder: str, entry: Info) -> Info:
    name = f"{folder}/{unquote(entry['href'], errors='surrogateescape').removesuffix('/')}"
    if entry["type"] == "folder":
        return _folder(name)
    return {"name": name, "type": "file", "size": entry["bytes"], "hash": entry["hash"]}


def _folder(name: str) -> Info:
    return {"name": name, "type": "directory", "size": 0}


def _reopen(system: SelvedgeFileSystem, address: str, position: int) -> _Reader:
    reader = _Reader(system, address)
    reader.seek(position)
    return reader


def _restore(
    kind: type[SelvedgeFileSystem],
    args: Sequence[Any],
    options: dict[str, Any],
    versions: dict[str, str],
) -> SelvedgeFileSystem:
    system = kind(*args, skip_instance_cache=True, **options)
    system._resolved = _Resolved(versions)
    return system
