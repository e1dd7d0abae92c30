"""Pages and answers that a mirror has mistaken for something else."""

import hashlib
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import pytest

from .conftest import Fabric
from .test_misses import add, get
from .test_origins import ask, mirrored, run, write

Answer = tuple[int, dict[str, str], bytes]

HTML = {"Content-Type": "text/html"}
NOTICE = b"<html><h1>Back soon</h1></html>"
TEMPLATE = b"<!DOCTYPE html><html>{{ body }}</html>"


class Site(ThreadingHTTPServer):
    """Has an answer for each path, with its query or without, or for `*`."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.answers = f"http://127.0.0.1:{self.server_port}", dict[str, Answer]()


class Handler(BaseHTTPRequestHandler):
    server: Site

    def do_GET(self) -> None:
        answers = self.server.answers
        found = answers.get(self.path) or answers.get(urlsplit(self.path).path) or answers.get("*")
        status, headers, body = found or (404, {}, b"")
        self.send_response(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, format: str, *args: Any) -> None:
        """Says nothing."""


@pytest.fixture(autouse=True)
def allowed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SELVEDGE_PEER_PRIVATE_ORIGINS", "true")


@pytest.fixture
def site() -> Iterator[Site]:
    with Site() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def page(*links: str, more: str = "") -> Answer:
    return 200, HTML, "".join([more, *(f'<a href="{it}">x</a>' for it in links)]).encode()


def file(data: bytes, headers: dict[str, str] | None = None) -> Answer:
    return 200, {"ETag": f'"{hashlib.md5(data).hexdigest()}"'} | (headers or {}), data


def follow(fabric: Fabric, *origin: str) -> dict[str, bytes]:
    ask(fabric, "mirror", "add", "obs", *origin, "--max-shrink=100%")
    ask(fabric, "mirror", "sync", "obs")
    return mirrored(fabric)


def test_a_notice_that_links_home_is_no_listing(fabric: Fabric, site: Site) -> None:
    site.answers = {"/": page("d/"), "/d/": page("a"), "/d/a": file(b"1")}
    assert follow(fabric, site.url) == {"d/a": b"1"}
    site.answers |= dict.fromkeys(["/d/", "/d/a"], (302, {"Location": "/down/"}, b""))
    site.answers |= {"/down/": page("/", f"{site.url}/", "news"), "/down/news": file(b"Soon")}
    assert "which is no listing" in run(fabric, "mirror", "sync", "obs").stderr
    assert mirrored(fabric) == {"d/a": b"1"}


def test_a_gateway_with_an_empty_folder_is_an_origin(fabric: Fabric, tmp_path: Path) -> None:
    write(tmp_path / "tree", {"a": b"1"})
    (tmp_path / "tree/empty").mkdir()
    ask(fabric, "dataset", "publish", "first", str(tmp_path / "tree"), "--public")
    assert follow(fabric, f"{fabric.url(0)}/d/first/1/") == {"a": b"1"}


def test_another_folders_404_proves_no_file_gone(fabric: Fabric, site: Site) -> None:
    site.answers = {"/": page("b", "d/"), "/b": file(b"2"), "/d/": page("a"), "/d/a": file(b"1")}
    tree = follow(fabric, site.url)
    site.answers["/d/"] = 302, {"Location": "/other/"}, b""
    site.answers |= {"/other/": page("../", "news"), "/other/news": file(b"Soon")}
    assert "the origin still serves it" in run(fabric, "mirror", "sync", "obs").stderr
    assert mirrored(fabric) == tree


def test_odd_links_and_types_lose_no_file(fabric: Fabric, site: Site) -> None:
    nexts = "".join(f"<a rel=next href={it}>x</a>" for it in ["one/", "2/", "b.pdf"])
    links = ["a.csv?dl=1", "README?dl=1", "search?q=1", "a.gz.md5", "a.xht"]
    kinds = {
        "a.gz.md5": {"Content-Encoding": "x-gzip"},
        "a.xht": {"Content-Type": "application/xhtml+xml"},
    }
    names = ["a.csv", "README", "one/a", "late", "b.pdf", *kinds]
    site.answers = {f"/{it}": file(TEMPLATE, kinds.get(it)) for it in [*names, "search"]}
    site.answers |= {"/": page(*links, more=nexts), "/one/": page("a"), "/2/": page("../late")}
    assert follow(fabric, site.url) == dict.fromkeys(names, TEMPLATE)


def test_a_buckets_object_may_be_html_under_any_name(fabric: Fabric, site: Site) -> None:
    listing = b"<ListBucketResult><Contents><Key>a.tmpl</Key></Contents></ListBucketResult>"
    stored = file(TEMPLATE, HTML | {"x-amz-request-id": "1"})
    site.answers = {"/pub/": (200, {}, listing), "/pub/a.tmpl": stored}
    assert follow(fabric, "s3://pub", f"--endpoint={site.url}") == {"a.tmpl": TEMPLATE}


def test_a_body_must_fit_its_buckets_listing_or_be_newer(fabric: Fabric, site: Site) -> None:
    def listing(size: int, year: int) -> Answer:
        row = f"<Key>a</Key><ETag>{year}</ETag><Size>{size}</Size>"
        row += f"<LastModified>{year}-01-01T00:00:00Z</LastModified>"
        return 200, {}, f"<ListBucketResult><Contents>{row}</Contents></ListBucketResult>".encode()

    cached = file(b"1", {"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"})
    site.answers = {"/pub/": listing(1, 2020), "/pub/a": cached}
    assert follow(fabric, "s3://pub", f"--endpoint={site.url}") == {"a": b"1"}
    for answer in [cached, (200, {}, b"Back soon")]:
        site.answers = {"/pub/": listing(2, 2021), "/pub/a": answer}
        assert "another size than its listing" in run(fabric, "mirror", "sync", "obs").stderr
    assert mirrored(fabric) == {"a": b"1"}
    site.answers["/pub/a"] = file(b"333", {"Last-Modified": "Sat, 01 Jan 2022 00:00:00 GMT"})
    ask(fabric, "mirror", "sync", "obs")
    assert mirrored(fabric) == {"a": b"333"}


def test_a_stored_page_is_told_from_a_notice(fabric: Fabric, site: Site) -> None:
    tree = {"a.jinja": TEMPLATE, "README": TEMPLATE, "chunk": b"data"}
    good = {"/": page(*tree)} | {f"/{it}": file(tree[it], HTML) for it in tree}
    site.answers = dict(good)
    assert follow(fabric, site.url) == tree
    made, stored = (200, HTML, NOTICE), file(NOTICE, HTML)
    cases = [
        {"/chunk": made},
        {"/chunk": stored},
        {"/a.jinja": made},
        {"/a.jinja": stored, "*": stored},
        {"/": page(*tree, "new"), "/new": made},
        {"/": page(*tree, "new"), "*": stored},
        {"/": page(*tree, "7"), "/7": stored},
        {"/": page(*tree, "b.grib"), "/b.grib": stored},
    ]
    for case in cases:
        site.answers = good | case
        assert "a web page comes in its place" in run(fabric, "mirror", "sync", "obs").stderr, case
        assert mirrored(fabric) == tree
    ask(fabric, "mirror", "sync", "obs", "--allow-shrink")
    site.answers["/b.grib"] = file(TEMPLATE, HTML)
    ask(fabric, "mirror", "sync", "obs")
    assert mirrored(fabric) == tree | {"b.grib": TEMPLATE}


def test_a_miss_keeps_no_notice(fabric: Fabric, site: Site) -> None:
    site.answers = {"/chunk": file(b"data"), "/a.jinja": file(TEMPLATE, HTML)}
    add(fabric, site.url)
    assert [get(fabric, it) for it in ["chunk", "a.jinja"]] == [(200, b"data"), (200, TEMPLATE)]
    site.answers = {"/chunk": file(NOTICE, HTML), "/new": (200, HTML, NOTICE)}
    ask(fabric, "mirror", "sync", "obs")
    assert get(fabric, "chunk") == (200, b"data") and get(fabric, "new")[0] == 502


def test_pages_that_no_rel_marks_are_found(fabric: Fabric, site: Site) -> None:
    site.answers = {f"/{it}": file(b"1") for it in ["a", "b", "c", "d", "next"]} | {
        "/": page("a", "?pg=2", "?zip=1", "?year=1", more='<a href="next">next</a>'),
        "/?pg=2": page("b", more='<a href="?at=b"><b>Next &raquo;</b></a>'),
        "/?at=b": page("c", more='<a href="?at=c">&gt;&gt;</a>'),
        "/?at=c": page("d"),
        "/?zip=1": file(b"PK"),
        "/?year=1": page("a", "?year=2"),
        "/?year=2": (500, {}, b""),
    }
    assert follow(fabric, site.url).keys() == {"a", "b", "c", "d", "next"}


def test_a_wrong_guess_of_a_further_page_changes_nothing(fabric: Fabric, site: Site) -> None:
    odd = ["?zip=1", "?login=1", "?admin=1", "?rev=3", "?pg=2"]
    more = '<a href="/terms?in=en">More...</a><a href="new/">&#9654;</a>'
    site.answers = {f"/{it}": file(b"1") for it in ["a.csv", "b.csv", "gone.csv", "v2/c.csv"]} | {
        "/": page("a.csv", *odd, more=more),
        "/?zip=1": (403, HTML, NOTICE),
        "/?admin=1": (401, HTML, NOTICE),
        "/?rev=3": page("a.csv?rev=3", "gone.csv?rev=3", "old/?rev=3"),
        "/?pg=2": page("b.csv?pg=2"),
        "/v2/": page("../", "c.csv"),
        "/sso/": page("form"),
    }
    for path, to in {"/?login=1": "/sso/", "/terms": "/sso/", "/new/": "/v2/"}.items():
        site.answers[path] = 302, {"Location": to}, b""
    assert follow(fabric, site.url).keys() == {"a.csv", "b.csv", "new/c.csv"}
    site.answers["/?pg=2"] = 500, HTML, NOTICE
    assert "may lead to a further page" in run(fabric, "mirror", "sync", "obs").stderr


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_a_stored_notice_for_one_new_name_is_kept(fabric: Fabric, site: Site) -> None:
    site.answers = {"/README": file(NOTICE, HTML)}
    add(fabric, site.url)
    assert get(fabric, "README") != (200, NOTICE)
