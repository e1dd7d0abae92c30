"""An origin on loopback with the habits of real servers, as pages of links and as a bucket."""

import gzip
import hashlib
import random
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qs, quote, unquote, urlsplit

HTML = {"Content-Type": "text/html"}
NOTICE = b"<html><h1>Back soon</h1></html>"
# The file and the folder that the habits pick on.
FILE, FOLDER = "d/large.csv", "d/"


class Hostile(ThreadingHTTPServer):
    """Serves `files` under /pub/ and as the bucket `pub`, with its present `habits`."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.endpoint, self.rng = f"http://127.0.0.1:{self.server_port}", random.Random(seed)
        self.files, self.habits = dict[str, bytes](), set[str]()
        self.asked, self.sent, self.streams = Counter[tuple[str, str]](), 0, 0

    def names(self, folder: str) -> list[str]:
        """What is straight in a folder."""
        rests = (it.removeprefix(folder) for it in self.files if it.startswith(folder))
        return sorted({"".join(it.partition("/")[:2]) for it in rests})

    def handle_error(self, request: Any, client_address: Any) -> None:
        """A mirror hangs up whenever it has seen enough."""


@contextmanager
def hostile(seed: int = 0) -> Iterator[Hostile]:
    with Hostile(seed) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.habits = set()
            server.shutdown()


def tag(data: bytes) -> str:
    return f'"{hashlib.sha1(data).hexdigest()}"'


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Hostile

    def has(self, habit: str) -> bool:
        return habit in self.server.habits

    def begin(self, status: int, headers: dict[str, str]) -> None:
        self.send_response(status)
        for name, value in headers.items():
            self.send_header(name, value)
        self.end_headers()

    def write(self, data: bytes) -> None:
        if self.command == "GET":
            self.wfile.write(data)
            self.server.sent += len(data)

    def answer(self, status: int, body: bytes = b"", headers: dict[str, str] | None = None) -> None:
        self.begin(status, {"Content-Length": str(len(body))} | (headers or {}))
        self.write(body)

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        top, _, path = unquote(url.path)[1:].partition("/")
        query = {name: values[0] for name, values in parse_qs(url.query).items()}
        self.server.asked[self.command, path] += 1
        if top == "notice.html":
            self.answer(200, NOTICE, HTML)
        elif top == "outage":
            self.answer(200, b"Back soon", {"Content-Type": "text/plain"})
        elif "list-type" in query:
            self.keys(query)
        elif path.endswith("/") or not path:
            self.folder(top, path, int(query.get("page", 0)))
        elif top == "pub" and (self.has("moved") or self.has("based")) and path.startswith(FOLDER):
            self.answer(404)
        elif top == "pub" and self.has("signed"):
            self.answer(302, b"", {"Location": f"/store/{quote(path)}?signature=1"})
        elif top == "store" and self.command == "HEAD":
            self.answer(403)
        else:
            self.file(path.replace("again/", ""))

    do_HEAD = do_GET

    def folder(self, top: str, path: str, page: int) -> None:
        real = path.replace("again/", "")
        names, is_picked = self.server.names(real), real == FOLDER
        more, headers = "", dict(HTML)
        if is_picked and self.has("moved") and top == "pub":
            return self.answer(301, b"", {"Location": f"/volume/{FOLDER}"})
        if is_picked and self.has("index page"):
            return self.answer(200, b'<html><a href="small.csv">Our best</a></html>', HTML)
        if is_picked and self.has("folder's notice"):
            return self.answer(302, b"", {"Location": "/notice.html/"})
        if not names or (is_picked and self.has("unreadable folder")):
            return self.answer(404)
        if self.has("hidden folder") and FOLDER in names:
            names.remove(FOLDER)
        if is_picked and self.has("loop"):
            names.append("again/")
        if is_picked and self.has("based") and top == "pub":
            more = f'<base href="/volume/{FOLDER}">'
        if is_picked and self.has("endless pages"):
            names = [f"{page}-{it}-{'x' * 200}" for it in range(5000)]
            more = f'<link rel="next" href="?page={page + 1}">'
        elif self.has("pages"):
            names, rest = names[2 * page : 2 * page + 2], names[2 * page + 2 :]
            after, way = f"/{top}/{path}?page={page + 1}", self.server.rng.randrange(3)
            if rest and way == 0:
                headers["Link"] = f'<{after}>; rel="next"'
            elif rest:
                more += f'<a {"rel=next" * (way == 1)} href="{after}">more</a>'
        links = "".join(f'<a href="{quote(it)}">x</a>' for it in names)
        return self.answer(200, f"<html>{more}{links}</html>".encode(), headers)

    def keys(self, query: dict[str, str]) -> None:
        above, after = query.get("prefix", ""), query.get("continuation-token", query.get("marker"))
        if self.has("no bucket"):
            return self.answer(404)
        if self.has("error as listing") and above == FOLDER:
            return self.answer(200, b"<Error><Code>InternalError</Code></Error>")
        keys = [above + it for it in self.server.names(above) if above + it > (after or "")]
        if self.has("key beside prefix") and not above and not after:
            keys.insert(0, FOLDER[:-1])
        size, rows = 3 if self.has("pages") else 1000, ""
        for key in reversed(keys[:size]):
            data = self.server.files.get(key, b"")
            rows += (
                f"<CommonPrefixes><Prefix>{quote(key)}</Prefix></CommonPrefixes>"
                if key.endswith("/")
                else f"<Contents><Key>{quote(key)}</Key><ETag>{tag(data)}</ETag><Size>{len(data)}"
                "</Size><LastModified>2020-09-13T12:26:40.000Z</LastModified></Contents>"
            )
        name = "NextMarker" if self.has("markers") else "NextContinuationToken"
        more = f"<{name}>{keys[size - 1]}</{name}>" if keys[size:] else ""
        is_truncated = more or (self.has("truncated listing") and above == FOLDER)
        rows += f"{more}<IsTruncated>{str(bool(is_truncated)).lower()}</IsTruncated>"
        top = '<ListBucketResult xmlns="http://doc.s3.amazonaws.com/2006-03-01">'
        body = f"{top}{rows}<EncodingType>url</EncodingType></ListBucketResult>"
        return self.answer(200, body.encode())

    def file(self, path: str) -> None:
        origin, data = self.server, self.server.files.get(path)
        habits = origin.habits if path == FILE else set()
        if self.has("key beside prefix") and path == FOLDER[:-1]:
            data = b""
        if data is None or "missing file" in habits or self.has("no bucket"):
            return self.answer(404)
        if "file's notice" in habits:
            return self.answer(302, b"", {"Location": "/notice.html"})
        if "plain notice" in habits:
            return self.answer(307, b"", {"Location": "/outage"})
        if "notice in place" in habits:
            return self.answer(200, NOTICE, HTML)
        if "gzip" in habits:
            return self.answer(200, gzip.compress(data), {"Content-Encoding": "gzip"})
        if "endless file" in habits:
            return self.stream()
        lag = origin.rng.randrange(1000) if self.has("drifting times") else 0
        headers = {"Last-Modified": formatdate(1_600_000_000 + lag, usegmt=True), "ETag": tag(data)}
        if self.has("future times"):
            headers = {"Last-Modified": formatdate(usegmt=True)}
        if self.has("no length") or "always cut" in habits:
            self.begin(200, headers | {"Connection": "close"})
            reads = origin.asked["GET", path]
            is_cut = "always cut" in habits or (path == FILE and reads % 3 == 1)
            return self.write(data[: 1000 + reads] if is_cut else data)
        first, headers["Accept-Ranges"] = 0, "bytes"
        if self.headers["If-Range"] == tag(data):
            first = int(self.headers["Range"].removeprefix("bytes=").rstrip("-"))
            headers["Content-Range"] = f"bytes {first}-{len(data) - 1}/{len(data)}"
        self.begin(206 if first else 200, headers | {"Content-Length": str(len(data) - first)})
        while self.has("slow") and self.command == "GET" and first < len(data) - 1000:
            self.write(data[first : (first := first + 1000)])
            time.sleep(0.1)
        breaks = self.command == "GET" and (
            "breaks" in habits or ("stalls" in habits and not first)
        )
        self.write(data[first : first + len(data) // 4] if breaks else data[first:])
        if breaks and "stalls" in habits:
            self.rfile.read(1)
        self.close_connection = breaks
        return None

    def stream(self) -> None:
        self.begin(200, {"Transfer-Encoding": "chunked"})
        self.server.streams += 1
        with suppress(OSError):
            while self.command == "GET" and self.has("endless file"):
                self.write(b"40000\r\n" + random.randbytes(0x40000) + b"\r\n")
                time.sleep(0.05)
        self.server.streams -= 1
        self.close_connection = True

    def log_message(self, format: str, *args: Any) -> None:
        """Says nothing."""
