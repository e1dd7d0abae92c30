"""Datasets. The gateway cuts and reads their trees, so this knows only paths and bytes."""

import os
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace
from http import HTTPStatus
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import unquote_to_bytes, urlencode

from blake3 import blake3

from . import answers
from .archive import Archive, Tree, UnreadableError
from .errors import RequestError, WrongAnswerError
from .transport import Transport, segment

# How much of a file one request reads, and how many requests or files are under way.
RANGE_BYTES = 4 << 20
WINDOW = 4

T = TypeVar("T")
R = TypeVar("R")


@dataclass(frozen=True)
class _Address:
    name: str
    version: str
    path: str

    @classmethod
    def parse(cls, text: str) -> Self:
        head, _, path = text.partition("/")
        name, at, version = head.partition("@")
        if not name or (at and not version):
            raise ValueError(f"an address is NAME[@VERSION][/PATH], and {text!r} is not")
        return cls(name, version or "latest", path)

    def url(self) -> str:
        names = filter(None, [self.name, self.version, *self.path.split("/")])
        return "/d/" + "/".join(map(segment, names))


class Datasets:
    """A fabric's datasets. An address is `NAME[@VERSION][/PATH]`."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    def publish(
        self,
        name: str,
        tree: Tree,
        *,
        keep: int | None = None,
        public: bool | None = None,
        quota: int | None = None,
    ) -> int:
        """Makes a folder, or a mapping of paths to bytes, the next version. Gives its number."""
        archive = Archive(tree)
        try:
            answer = self._transport.request(
                "POST",
                _changing(name, keep=keep, public=public, quota=quota),
                lambda it: answers.fields(
                    it, "version", name=name, files=archive.files, bytes=archive.size
                ),
                archive,
                is_harmless=lambda: not archive.has_ended,
            )
        except UnreadableError as local:
            raise local.error from None
        return int(answer["version"])

    def retire(self, name: str, version: int) -> None:
        """Ends a version for good, which frees what no other has."""
        path = f"/v1/datasets/{segment(name)}/{int(version)}"
        self._transport.request("DELETE", path, lambda it: answers.fields(it, retired=version))

    def set(self, name: str, *, public: bool | None = None, quota: int | None = None) -> None:
        """Changes who may read a dataset, or the most bytes that it may use."""
        path = _changing(name, public=public, quota=quota)
        self._transport.request("PATCH", path, lambda it: answers.fields(it, name=name))

    def list(self) -> Iterator[dict[str, Any]]:
        """Yields each dataset at its latest version."""
        return self._rows("/d/", "datasets")

    def versions(self, name: str) -> Iterator[dict[str, Any]]:
        """Yields a dataset's kept versions, from the oldest."""
        return self._rows(f"/d/{segment(name)}/", "versions")

    def ls(self, address: str) -> Iterator[dict[str, Any]]:
        """Yields a folder's entries, all from one version."""
        return self._rows(self._fixed(address).url() + "/", "entries")

    def read(self, address: str, start: int = 0, stop: int | None = None) -> Iterator[bytes]:
        """Yields a file's bytes from one version. A whole file is checked before its last part."""
        if start < 0 or (stop is not None and stop < start):
            raise ValueError(f"there are no bytes from {start} to {stop}")
        return self._read(_Address.parse(address), start, 1 << 62 if stop is None else stop)

    def fetch(self, address: str, folder: str | os.PathLike[str]) -> int:
        """Writes a version's folder to a new one, whole or not at all. Gives its number."""
        if os.path.lexists(folder):
            raise FileExistsError(f"{os.fspath(folder)!r} exists already")
        source = self._fixed(address)
        with tempfile.TemporaryDirectory(dir=Path(folder).parent) as scratch:
            draft, times = Path(scratch, "draft"), deque[tuple[Path, int]]()
            deque(_ahead(lambda it: self._write(*it), self._unfold(source, draft, times), 16), 0)
            for path, nanos in times:
                os.utime(path, ns=(nanos, nanos), follow_symlinks=False)
            draft.rename(folder)
        return int(source.version)

    def _fixed(self, address: str) -> _Address:
        """The folder at `address`, by its version's number."""
        asked = _Address.parse(address)
        number = self._transport.request("GET", asked.url() + "/?from=%FF%FF", answers.version)
        return replace(asked, version=number)

    def _rows(self, path: str, key: str) -> Iterator[dict[str, Any]]:
        query: str | None = ""
        while query is not None:
            page = self._transport.request(
                "GET", path + query, lambda it: answers.fields(it, key, "next")
            )
            yield from page[key]
            query = page["next"]

    def _range(self, file: _Address, start: int, stop: int) -> answers.Stretch:
        wanted = range(start, max(min(stop, start + RANGE_BYTES), start + 1))
        headers = {"Range": f"bytes={start}-{wanted[-1]}"}
        return self._transport.request(
            "GET", file.url(), lambda it: answers.stretch(it, wanted), headers=headers
        )

    def _read(self, file: _Address, start: int, stop: int) -> Iterator[bytes]:
        try:
            first = self._range(file, start, stop)
        except RequestError as error:
            if error.code == "bad_range":
                return
            if error.status == HTTPStatus.FOUND:
                cause = f"{file.path!r} is a folder or a link"
                raise RequestError(HTTPStatus.BAD_REQUEST, "invalid", cause) from None
            raise
        file, stop = replace(file, version=first.version), min(stop, first.size)
        hasher, part = blake3(first.data), first.data[: stop - start]
        later = range(start + RANGE_BYTES, stop, RANGE_BYTES)
        for stretch in _ahead(lambda at: self._range(file, at, stop), later, WINDOW):
            yield part
            hasher.update(part := stretch.data)
        if (start, stop) == (0, first.size) and hasher.hexdigest() != first.hash:
            raise WrongAnswerError(f"the bytes of {file.path!r} don't have the hash {first.hash}")
        yield part

    def _unfold(
        self, source: _Address, folder: Path, times: deque[tuple[Path, int]]
    ) -> Iterator[tuple[_Address, Path, bool]]:
        """Makes the folders and links, and yields the files that are to be written."""
        folder.mkdir()
        for entry in self._rows(source.url() + "/", "entries"):
            name = os.fsdecode(unquote_to_bytes(entry["href"])).removesuffix("/")
            if name in ("", ".", "..") or "/" in name:
                raise WrongAnswerError(f"no folder has the name {name!r}")
            inner, path = replace(source, path=f"{source.path}/{name}"), folder / name
            times.append((path, entry["modified"] * 10**9 + entry["nanos"]))
            if entry["type"] == "folder":
                yield from self._unfold(inner, path, times)
            elif entry["type"] == "link":
                os.symlink(unquote_to_bytes(entry["target"]), path)
            else:
                yield inner, path, entry["executable"]

    def _write(self, source: _Address, path: Path, is_executable: bool) -> None:
        flags, mode = os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o777 if is_executable else 0o666
        with open(os.open(path, flags, mode), "wb") as file:
            file.writelines(self._read(source, 0, 1 << 62))


def _ahead(work: Callable[[T], R], items: Iterable[T], most: int) -> Iterator[R]:
    """Maps in order, with a few items under way."""
    ahead: deque[Future[R]] = deque()
    with ThreadPoolExecutor(WINDOW) as pool:
        for item in items:
            ahead.append(pool.submit(work, item))
            if len(ahead) >= most:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()


def _changing(name: str, **options: int | None) -> str:
    given = {key: str(value).lower() for key, value in options.items() if value is not None}
    return f"/v1/datasets/{segment(name)}?{urlencode(given)}"
