"""Datasets. The gateway cuts and reads their trees, so this knows only paths and bytes."""

import json
import math
import os
import tempfile
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from datetime import datetime
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import urlencode

from urllib3 import BaseHTTPResponse

from . import answers, ranges, watches
from .archive import TEXT, Archive, ChangedError, Tree, UnreadableError
from .copies import Copy, Entry, sync
from .errors import RefusedError, RequestError
from .transport import Transport, segment

# How much of a file one request reads, and how many requests or files are under way.
RANGE_BYTES = 4 << 20
WINDOW = 4

# How often a folder that keeps changing is sent.
READINGS = 3

T = TypeVar("T")
R = TypeVar("R")


@dataclass(frozen=True)
class _Address:
    name: str
    version: str
    path: str
    # What a mirror that fetches on a miss knows a file by.
    edition: str | None = None

    @classmethod
    def parse(cls, text: str) -> Self:
        head, _, path = text.partition("/")
        name, at, version = head.partition("@")
        if not name or (at and not version):
            raise ValueError(f"an address is NAME[@VERSION][/PATH], and {text!r} is not")
        return cls(name, version or "latest", path)

    def url(self, *pairs: str) -> str:
        names = filter(None, [self.name, self.version, *self.path.split("/")])
        query = "&".join((f"latest={segment(self.edition)}", *pairs) if self.edition else pairs)
        return "/d/" + "/".join(map(segment, names)) + (query and f"?{query}")


@dataclass(frozen=True)
class File:
    """One file of one version. `read(start, stop)` yields its bytes, each part checked."""

    size: int
    hash: str
    read: Callable[[int, int], Iterator[bytes]]
    # The date that HTTP states, which rises whenever the path's bytes change.
    date: Callable[[], datetime]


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
        allow_empty: bool = False,
        allow_shrink: bool = False,
    ) -> int:
        """Makes a folder, or a mapping of paths to bytes, the next version. Gives its number.

        If only times have changed, it gives the latest version's. A tree with no file is refused
        without `allow_empty`, since that is also what a bare mount point has. Without
        `allow_shrink`, so is one for which `keep` would retire a much larger version.
        """
        terms = {"keep": keep, "public": public, "quota": quota, "allow_empty": allow_empty or None}
        path = _changing(name, "/draft", **terms, allow_shrink=allow_shrink or None)
        left = READINGS
        while True:
            draft, left = self._draft(path, tree), left - 1
            # A version that has come since a folder was read may have that folder as it is now.
            is_folder = not isinstance(tree, Mapping)
            draft["commit"] |= {"looks_again": left > 0} if is_folder else {"seen": None}
            try:
                return self._commit(name, draft)
            except RequestError as error:
                if error.code != "conflict" or not left:
                    raise

    def commit(
        self,
        name: str,
        put: Tree | None = None,
        *,
        delete: Iterable[str] = (),
        base: int | None = None,
        keep: int | None = None,
        allow_empty: bool = False,
        allow_shrink: bool = False,
    ) -> int:
        """Makes the next version from the latest, and gives its number.

        It deletes some paths, and then merges in a folder or a mapping of paths to bytes. If
        another commit has changed one of those paths since `base`, or since this one began, it
        raises a `RequestError` whose code is `conflict`.
        """
        paths = [delete] if isinstance(delete, str) else delete
        terms = {"merge": True, "base": base, "keep": keep, "allow_empty": allow_empty or None}
        path = _changing(name, "/draft", **terms, allow_shrink=allow_shrink or None) + "".join(
            f"&delete={segment(it)}" for it in paths
        )
        began: float | None = None

        def dated() -> str:
            """Conflicts count from the first try, which may have had no answer."""
            nonlocal began
            if began is None or base is not None:
                began = time.monotonic()
                return path
            return f"{path}&age_ms={math.ceil((time.monotonic() - began) * 1000)}"

        return self._commit(name, self._draft(dated, {} if put is None else put))

    def _commit(self, name: str, draft: dict[str, Any]) -> int:
        answer = self._change(
            name,
            lambda revision: self._transport.request(
                "POST",
                _changing(name, "/commit", revision=revision),
                lambda it: answers.fields(it, "version", name=name),
                json.dumps(draft).encode(),
                is_stamped=True,
                is_commit=True,
            ),
        )
        return int(answer["version"])

    def _draft(self, path: str | Callable[[], str], tree: Tree) -> dict[str, Any]:
        """Stores the tree as it was at one moment."""
        archive, left = Archive(tree), READINGS

        def read(response: BaseHTTPResponse) -> dict[str, Any]:
            return answers.fields(response, "commit", files=archive.files, bytes=archive.size)

        while True:
            try:
                return self._transport.request("POST", path, read, archive)
            except UnreadableError as local:
                left -= 1
                if not (left and isinstance(local.error, ChangedError)):
                    raise local.error from None

    def retire(self, name: str, version: int) -> None:
        """Ends a version for good, which frees what no other has."""
        path = f"/v1/datasets/{segment(name)}/{int(version)}"
        self._ask("DELETE", name, lambda revision: f"{path}?revision={revision}", retired=version)

    def tag(self, name: str, version: int, tag: str) -> None:
        """Names a version, which is then never retired, and can be read as `NAME@TAG`."""
        step = f"/tags/{segment(tag)}"
        self._ask("PUT", name, lambda it: _changing(name, step, version=version, revision=it))

    def untag(self, name: str, tag: str) -> None:
        """Removes a tag, if the dataset has it."""
        self._ask("DELETE", name, lambda it: _changing(name, f"/tags/{segment(tag)}", revision=it))

    def tags(self, name: str) -> dict[str, int]:
        """Gives a dataset's tags, each with its version."""
        path = f"/v1/datasets/{segment(name)}/tags"
        return dict(
            self._transport.request("GET", path, lambda it: answers.fields(it, "tags"))["tags"]
        )

    def set(self, name: str, *, public: bool | None = None, quota: int | None = None) -> None:
        """Changes who may read a dataset, or the most bytes that it may use."""
        self._ask(
            "PATCH", name, lambda it: _changing(name, public=public, quota=quota, revision=it)
        )

    def _ask(self, method: str, name: str, path: Callable[[int], str], **echoed: object) -> None:
        def read(response: BaseHTTPResponse) -> None:
            answers.fields(response, name=name, **echoed)

        self._change(
            name, lambda it: self._transport.request(method, path(it), read, is_stamped=True)
        )

    def _change(self, name: str, send: Callable[[int], T]) -> T:
        """Sends a change with the dataset's revision, so that any later change ends a lost try."""
        path, read = f"/v1/datasets/{segment(name)}", partial(answers.fields, name=name)
        deadline = None
        while True:
            newest = self._transport.request("GET", path, lambda it: read(it, "revision"))
            try:
                return send(newest["revision"])
            except RequestError as error:
                if error.code != "precondition_failed":
                    raise
                deadline = deadline or time.monotonic() + self._transport.patience
                if time.monotonic() >= deadline:
                    raise RefusedError(str(error)) from error

    def list(self) -> Iterator[dict[str, Any]]:
        """Yields each dataset at its latest version."""
        return self._rows("/d/", "datasets")

    def versions(self, name: str) -> Iterator[dict[str, Any]]:
        """Yields a dataset's kept versions, from the oldest."""
        return self._rows(f"/d/{segment(name)}/", "versions")

    def watch(self, name: str, after: int | None = None) -> Generator[dict[str, Any], None, None]:
        """Yields the latest version, or the kept ones `after` a number, and then each new one."""
        last = "" if after is None else str(int(after))
        return watches.watch(self._transport, f"/d/{segment(name)}/", last=last)

    def ls(self, address: str, *, follow: bool = False) -> Iterator[dict[str, Any]]:
        """Yields a folder's entries, all from one version, and may `follow` links as S3 does."""
        return self._rows(self._fixed(address).url() + "/", "entries", "?follow" if follow else "")

    def fabric(self) -> str:
        """Gives the fabric's id, which is the same at each of its gateways."""
        # This page of the list names no catalog, so it waits for none.
        return self._transport.request("GET", "/d/?from=-", answers.fabric)

    def read(self, address: str, start: int = 0, stop: int | None = None) -> Iterator[bytes]:
        """Yields a file's bytes from one version, each part once it matches its hash."""
        if start < 0 or (stop is not None and stop < start):
            raise ValueError(f"there are no bytes from {start} to {stop}")
        return self._read(_Address.parse(address), start, 1 << 62 if stop is None else stop)

    def open(self, address: str) -> File:
        """Finds a file once, so that all its ranges are from one version."""
        return self._open(_Address.parse(address))

    def resolve(self, address: str) -> str:
        """Gives `NAME@NUMBER` for `NAME[@VERSION]`.

        A mirror that fetches on a miss has no version with all its files, and gives `NAME@latest`.
        """
        asked = _Address.parse(address)
        number = self._transport.request(
            "GET",
            asked.url() + "/?from=%FF%FF",
            lambda it: "latest" if "Selvedge-On-Miss" in it.headers else answers.version(it),
        )
        return f"{asked.name}@{number}"

    def fetch(self, address: str, folder: str | os.PathLike[str]) -> int:
        """Writes a version's folder to a new one, whole or not at all. Gives its number."""
        if os.path.lexists(folder):
            raise FileExistsError(f"{os.fspath(folder)!r} exists already")
        source = self._fixed(address)
        above = os.fsencode(Path(folder).parent)
        with tempfile.TemporaryDirectory(dir=above, ignore_cleanup_errors=True) as scratch:
            with closing(Copy(scratch + b"/draft")) as copy:
                deque(_ahead(lambda write: write(), self._unfold(source, copy), 16), 0)
            deque(_ahead(sync, copy.finish(), 16), 0)
            os.rename(scratch + b"/draft", os.fsencode(folder))
        sync(above)
        return int(source.version)

    def _fixed(self, address: str) -> _Address:
        """The folder at `address`, by its version's number."""
        asked = _Address.parse(address)
        number = self._transport.request("GET", asked.url() + "/?from=%FF%FF", answers.version)
        return replace(asked, version=number)

    def _rows(self, path: str, key: str, query: str | None = "") -> Iterator[dict[str, Any]]:
        while query is not None:
            page = self._transport.request(
                "GET", path + query, lambda it: answers.fields(it, key, "next")
            )
            yield from page[key]
            query = page["next"]

    def _read(self, file: _Address, start: int, stop: int) -> Iterator[bytes]:
        yield from self._open(file).read(start, stop)

    def _open(self, file: _Address) -> File:
        try:
            version, parts = self._transport.request(
                "GET",
                file.url() + "?parts",
                lambda it: (answers.version(it), answers.fields(it, "hash", "bytes", "list")),
            )
        except RequestError as error:
            if error.status == HTTPStatus.FOUND:
                cause = f"{file.path!r} is a folder"
                raise RequestError(HTTPStatus.BAD_REQUEST, "invalid", cause) from None
            raise
        edition = parts.get("edition")
        file = replace(file, version="latest" if edition else version, edition=edition)
        read, date = partial(self._ranges, file, parts), partial(self._date, file, parts["bytes"])
        return File(parts["bytes"], parts["hash"], read, date)

    def _date(self, file: _Address, size: int) -> datetime:
        """A failed `HEAD` would name no cause, and whoever accepts only JSON gets looser dates."""
        headers = {"Accept": "*/*"} | ({"Range": "bytes=0-0"} if size else {})
        return self._transport.request("GET", file.url(), answers.date, headers=headers)

    def _ranges(
        self, file: _Address, parts: dict[str, Any], start: int, stop: int
    ) -> Iterator[bytes]:
        wanted = range(start, stop)

        def read(run: ranges.Run) -> bytes:
            return self._range(file, ranges.span(run), lambda it: ranges.checked(run, it, wanted))

        def fetch(name: str, offset: int) -> bytes:
            path = file.url(f"parts={segment(name)}", f"at={offset}")
            return self._transport.request("GET", path, partial(answers.chunk, name=name))

        yield from _ahead(read, ranges.runs(fetch, parts, wanted, RANGE_BYTES), WINDOW)

    def _range(self, file: _Address, span: range, check: Callable[[bytes], bytes]) -> bytes:
        """The query has the range too, since a cache may leave the header out."""
        wanted = f"bytes={span.start}-{span[-1]}"
        return self._transport.request(
            "GET",
            file.url(wanted),
            lambda it: check(answers.stretch(it, span)),
            headers={"Range": wanted},
        )

    def _unfold(self, source: _Address, copy: Copy) -> Iterator[Callable[[], None]]:
        """Makes the folders, links and small files, and yields the writing of each other file."""
        query: str | None = "?bundle="
        while query is not None:
            entries, query = self._transport.request(
                "GET", f"{source.url()}/{query}", answers.bundle
            )
            for entry, data in entries:
                inner = copy.add(entry)
                if data is not None:
                    copy.write(inner, entry, [data])
                elif entry["type"] == "file":
                    file = replace(source, path=f"{source.path}/{inner.decode(*TEXT)}")
                    yield partial(copy.write, inner, entry, self._parts(file, entry))

    def _parts(self, file: _Address, entry: Entry) -> Iterator[bytes]:
        if entry["bytes"] > RANGE_BYTES:
            yield from self._read(file, 0, entry["bytes"])
        else:
            read = partial(answers.chunk, name=entry["hash"])
            yield self._transport.request("GET", file.url(), read)


def _ahead(work: Callable[[T], R], items: Iterable[T], most: int) -> Iterator[R]:
    """Maps in order, with a few items under way."""
    ahead: deque[Future[R]] = deque()
    pool = ThreadPoolExecutor(WINDOW)
    try:
        for item in items:
            ahead.append(pool.submit(work, item))
            if len(ahead) >= most:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def _changing(name: str, step: str = "", /, **options: int | None) -> str:
    given = {key: str(value).lower() for key, value in options.items() if value is not None}
    return f"/v1/datasets/{segment(name)}{step}?{urlencode(given)}"
