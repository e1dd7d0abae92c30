"""Mirrors of origins: nginx, SeaweedFS, and a server that misbehaves, all on loopback."""

import json
import os
import random
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from selvedge_client import Client, RequestError

from .conftest import PROGRAM, ROOT, Fabric

Tree = dict[str, bytes]

WEED = Path(os.environ.get("WEED", ROOT / ".venv/seaweedfs/bin/weed"))
KEYS = {"AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy-secret"}
TREE = {
    "a b+c%20&?#.csv": b"odd",
    "empty": b"",
    "d/large": random.Random(1).randbytes(3_000_000),
    "d/e/ünï": b"deep",
    "d.txt": b"sorts before d/",
    "d0": b"sorts after d/",
} | {f"many/{it}": str(it).encode() * it for it in range(1100)}


@pytest.fixture
def allowed(monkeypatch: pytest.MonkeyPatch) -> None:
    """It must come before `fabric`."""
    monkeypatch.setenv("SELVEDGE_PEER_PRIVATE_ORIGINS", "true")


def run(fabric: Fabric, *words: str) -> "subprocess.CompletedProcess[str]":
    line = [PROGRAM, *words, f"--dir={fabric.folder}"]
    environment = os.environ | KEYS
    return subprocess.run(
        line, capture_output=True, text=True, check=False, env=environment, timeout=200
    )


def ask(fabric: Fabric, *words: str) -> Any:
    ended = run(fabric, *words, "--json")
    assert ended.returncode == 0, ended.stdout + ended.stderr
    return json.loads(ended.stdout)


def write(folder: Path, tree: Tree) -> None:
    for path, data in tree.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(data)


def files_in(folder: Path) -> Tree:
    return {
        str(it.relative_to(folder)): it.read_bytes() for it in folder.rglob("*") if it.is_file()
    }


def mirrored(fabric: Fabric) -> Tree:
    copy = fabric.folder.parent / "copy"
    shutil.rmtree(copy, ignore_errors=True)
    ask(fabric, "dataset", "fetch", "obs", str(copy))
    assert all(any(it.iterdir()) for it in copy.rglob("*") if it.is_dir()), "an empty folder stays"
    return files_in(copy)


def until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [it.getsockname()[1] for it in sockets]


def is_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def running(line: list[str], port: int) -> Iterator[None]:
    with subprocess.Popen(line) as server:
        try:
            until(lambda: is_open(port))
            yield
        finally:
            server.kill()


@contextmanager
def nginx(root: Path) -> Iterator[str]:
    """Serves `root`, and logs each request beside it."""
    (port,), home = free_ports(1), root.parent
    paths = " ".join(
        f"{it}_temp_path {home};" for it in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    (home / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {home}/pid; events {{}} http {{ {paths}"
        f" access_log {home}/requests; keepalive_requests 1000000;"
        f" server {{ listen 127.0.0.1:{port};"
        f" location /pub/ {{ alias {root}/; autoindex on; }} }} }}"
    )
    with running(["nginx", "-c", f"{home}/nginx.conf", "-e", "stderr"], port):
        yield f"http://127.0.0.1:{port}/pub"


@contextmanager
def seaweed(home: Path) -> Iterator[tuple[str, Callable[[Path], None]]]:
    """Gives its endpoint, and what makes `s3://bucket/pre fix/` equal to a folder."""
    home.mkdir()
    keys = {"accessKey": KEYS["AWS_ACCESS_KEY_ID"], "secretKey": KEYS["AWS_SECRET_ACCESS_KEY"]}
    identity = {
        "name": "test",
        "credentials": [keys],
        "actions": ["Admin", "Read", "List", "Write"],
    }
    (home / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [
        f"-{it}.port{sort}" for it in ["s3", "master", "volume", "filer"] for sort in ["", ".grpc"]
    ]
    ports = free_ports(len(names))
    line = [str(WEED), "server", "-s3", f"-dir={home}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
    line += [f"-s3.config={home}/s3.json", "-master.volumeSizeLimitMB=1000", "-volume.max=100"]
    line += ["-master.telemetry=false", "-s3.port.iceberg=0"]
    endpoint = f"http://127.0.0.1:{ports[0]}"

    def fill(folder: Path) -> None:
        remote = [
            "--s3-provider=SeaweedFS",
            f"--s3-endpoint={endpoint}",
            "--s3-env-auth",
            "--config=",
        ]
        words = [
            "rclone",
            "sync",
            "-q",
            "--checksum",
            "--transfers=16",
            *remote,
            str(folder),
            ":s3:bucket/pre fix",
        ]
        subprocess.run(
            words,
            check=True,
            env=KEYS | {"PATH": os.environ["PATH"], "AWS_EC2_METADATA_DISABLED": "true"},
        )

    with running(
        line + [f"{name}={port}" for name, port in zip(names, ports, strict=True)], ports[0]
    ):
        yield endpoint, fill


def change(root: Path) -> None:
    """Makes a file of a folder and a folder of a file, and changes one file in place."""
    shutil.rmtree(root / "d/e")
    (root / "empty").unlink()
    write(root, {"d/e": b"now a file", "empty/inner": b"new", "many/7": b"seventh"})


def test_a_mirror_of_nginx_fetches_only_what_has_changed(
    allowed: None, fabric: Fabric, tmp_path: Path
) -> None:
    write(root := tmp_path / "origin", TREE)
    with nginx(root) as url:
        ask(fabric, "mirror", "add", "obs", url, "--keep=2", "--public")
        assert ask(fabric, "mirror", "sync", "obs")["version"] == 1
        assert mirrored(fabric) == TREE
        (tmp_path / "requests").write_text("")
        assert ask(fabric, "mirror", "sync", "obs")["version"] == 1
        change(root)
        assert ask(fabric, "mirror", "sync", "obs")["version"] == 2
        assert mirrored(fabric) == files_in(root)
        lines = (tmp_path / "requests").read_text().splitlines()
        read = {
            it.split('"GET /pub/')[1].split()[0]: it.split('"')[2].split()[0]
            for it in lines
            if '"GET /pub/' in it and "/ HTTP" not in it
        }
        gone = {"d/e/%C3%BCn%C3%AF": "404", "empty": "301"}
        assert read == {"d/e": "200", "empty/inner": "200", "many/7": "200"} | gone

        ask(fabric, "dataset", "takedown", "obs/d.txt", "--for-good")
        until(lambda: ask(fabric, "mirror", "sync", "obs")["version"] == 3)
        assert mirrored(fabric).keys() == files_in(root).keys() - {"d.txt"}
        (root / "d.txt").unlink()

        shutil.rmtree(root / "many")
        assert "has shrunk by over 20%" in run(fabric, "mirror", "sync", "obs").stderr
        (listed,) = ask(fabric, "mirror", "list")["mirrors"]
        assert listed["last_success"]["version"] == 3 and "shrunk" in listed["last_error"]["cause"]
        assert ask(fabric, "mirror", "sync", "obs", "--allow-shrink")["version"] == 4
    assert "refused" in run(fabric, "mirror", "sync", "obs").stderr
    ask(fabric, "mirror", "remove", "obs")
    assert (mirrored(fabric), ask(fabric, "mirror", "list")) == (files_in(root), {"mirrors": []})
    (dataset,) = ask(fabric, "dataset", "list")["datasets"]
    assert (dataset["public"], dataset["kept_versions"], dataset["publisher"]) == (
        True,
        2,
        "role:dataset-mirror/obs",
    )


@pytest.mark.skipif(not WEED.exists(), reason="SeaweedFS is not installed")
def test_a_mirror_of_a_private_bucket_follows_it(
    allowed: None, fabric: Fabric, tmp_path: Path
) -> None:
    write(root := tmp_path / "origin", TREE)
    with seaweed(tmp_path / "weed") as (endpoint, fill):
        fill(root)
        add = ["mirror", "add", "obs", "s3://bucket/pre fix", f"--endpoint={endpoint}"]
        ask(fabric, *add)
        assert "403" in run(fabric, "mirror", "sync", "obs").stderr
        ask(fabric, *add, "--signed")
        assert [ask(fabric, "mirror", "sync", "obs")["version"] for _ in range(2)] == [1, 1]
        assert mirrored(fabric) == TREE
        (root / "d0").unlink()
        write(root, {"many/7": b"seventh", "new/file": b"new"})
        fill(root)
        assert ask(fabric, "mirror", "sync", "obs")["version"] == 2
        assert mirrored(fabric) == files_in(root)
    assert KEYS["AWS_SECRET_ACCESS_KEY"] not in json.dumps(ask(fabric, "mirror", "list"))


class Origin(ThreadingHTTPServer):
    """One folder of files. `hook` sees each request first, and says whether it has answered."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.files: Tree = {f"{it:03}": bytes([it]) * 5000 for it in range(100)}
        self.hook: Callable[[Handler], object] = lambda _: False
        self.reads, self.busy, self.busiest = Counter[str](), 0, 0
        self.lock = threading.Lock()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Origin

    def answer(self, status: int, body: bytes = b"", cut: int = 0, **headers: str) -> bool:
        self.send_response(status)
        for name, value in (headers | {"Content_Length": str(len(body))}).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body[: len(body) - cut])
        self.close_connection = cut > 0
        return True

    def page(self, cut: int = 0) -> bool:
        links = "".join(f'<a href="{it}">x</a>' for it in list(self.server.files))
        return self.answer(200, links.encode(), cut, Content_Type="text/html")

    def do_GET(self) -> None:
        origin, name = self.server, self.path[1:]
        with origin.lock:
            origin.busy += 1
            origin.busiest = max(origin.busiest, origin.busy)
        is_answered = origin.hook(self)
        with origin.lock:
            origin.busy -= 1
            origin.reads[name] += self.command == "GET" and not is_answered
        if not is_answered and name:
            self.answer(200, origin.files[name], ETag=f'"{hash(origin.files[name])}"')
        elif not is_answered:
            self.page()

    do_HEAD = do_GET

    def log_message(self, format: str, *args: Any) -> None:
        """Says nothing."""


@pytest.fixture
def origin() -> Iterator[Origin]:
    with Origin() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_an_origin_that_fails_leaves_the_last_version_standing(
    allowed: None, fabric: Fabric, origin: Origin
) -> None:
    ask(fabric, "mirror", "add", "obs", origin.url, "--max-shrink=100%")
    ask(fabric, "mirror", "sync", "obs")
    first, origin.files["050"] = dict(origin.files), b"new" * 5000
    hooks: dict[str, Callable[[Handler], object]] = {
        "500 Internal": lambda it: it.path == "/070" and it.answer(500),
        "/050: ": lambda it: it.path == "/050" and it.answer(200, bytes(9000), cut=100),
        f"{origin.url}: ": lambda it: it.path == "/" and it.page(cut=100),
        "not a folder's page": lambda it: it.answer(200, b"down for maintenance"),
        "lists no file": lambda it: it.answer(200, b"<p>Down</p>", Content_Type="text/html"),
    }
    for cause, origin.hook in hooks.items():
        assert cause in run(fabric, "mirror", "sync", "obs").stderr
        assert mirrored(fabric) == first
    origin.hook = lambda _: False
    assert ask(fabric, "mirror", "sync", "obs")["version"] == 2
    assert mirrored(fabric) == origin.files


def test_an_origin_gets_few_connections_and_its_pause(
    allowed: None, fabric: Fabric, origin: Origin
) -> None:
    times: list[float] = []

    def hook(request: Handler) -> bool:
        time.sleep(0.02)
        if request.path == "/050":
            times.append(time.monotonic())
        return request.path == "/050" and len(times) == 1 and request.answer(429, Retry_After="4")

    origin.hook = hook
    ask(fabric, "mirror", "add", "obs", origin.url)
    ask(fabric, "mirror", "sync", "obs")
    assert mirrored(fabric) == origin.files
    assert times[1] - times[0] >= 4 and 1 < origin.busiest <= 8
    assert {count for name, count in origin.reads.items() if name} == {1}


def test_no_version_has_half_of_a_change_unless_drift_is_allowed(
    allowed: None, fabric: Fabric, origin: Origin
) -> None:
    def hook(request: Handler) -> None:
        if request.path == "/050":
            origin.files["000"] = origin.files["099"] = random.randbytes(9)

    origin.hook = hook
    ask(fabric, "mirror", "add", "obs", origin.url)
    assert "has not stood still" in run(fabric, "mirror", "sync", "obs").stderr
    assert ask(fabric, "dataset", "list")["datasets"] == []
    ask(fabric, "mirror", "add", "obs", origin.url, "--allow-drift")
    ask(fabric, "mirror", "sync", "obs")
    assert mirrored(fabric).keys() == origin.files.keys()


def test_another_owner_goes_on_where_a_killed_one_was(
    allowed: None, fabric: Fabric, origin: Origin
) -> None:
    origin.hook = lambda it: time.sleep(1 if it.command == "GET" else 0)
    ask(fabric, "mirror", "add", "obs", origin.url)
    until(lambda: (ask(fabric, "mirror", "list")["mirrors"][0]["progress"] or {}).get("fetched"))
    owner = Client([fabric.url(0)], fabric.token).placement("dataset-mirror/obs")["owner"]
    fabric.kill(next(at for at, it in enumerate(fabric.peers) if it["id"] == owner))
    ask(fabric, "mirror", "sync", "obs")
    assert mirrored(fabric) == origin.files
    assert origin.reads["000"] == 1


def test_only_the_admin_names_an_origin_and_no_peer_reads_a_private_one_unasked(
    fabric: Fabric, origin: Origin
) -> None:
    for name, url in [
        ("number", origin.url),
        ("name", origin.url.replace("127.0.0.1", "localhost")),
    ]:
        ask(fabric, "mirror", "add", name, url, "--every=1s")
        assert "only with --private-origins" in run(fabric, "mirror", "sync", name).stderr
    assert origin.busiest == 0
    token = ask(fabric, "token", "create", "all", "--write=*", "--write=*/*")["token"]
    with pytest.raises(RequestError, match="mirrors take the admin token"):
        Client([fabric.url(0)], token).call("dataset-mirror/name", "remove", {})
    until(lambda: "the mirror name is stale" in run(fabric, "status").stdout)
