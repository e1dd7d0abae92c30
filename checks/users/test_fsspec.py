"""The fsspec file system."""

import os
import pickle
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib import import_module
from pathlib import Path

import pytest
from selvedge_client import Client, RequestError, SelvedgeError, WrongAnswerError
from selvedge_client.fs import SelvedgeFileSystem

from .conftest import Fabric
from .test_origins import files_in, write

TREE = {"large": random.Random(1).randbytes(9_000_000), "d/ü +%.csv": b"1,2\n", "d/e/empty": b""}


def test_it_lists_seeks_and_copies(fabric: Fabric, tmp_path: Path) -> None:
    write(root := tmp_path / "tree", TREE)
    (root / "link").symlink_to("d/ü +%.csv")
    Client.local(fabric.folder).datasets.publish("obs", root)
    fsspec = import_module("fsspec")
    fsspec.register_implementation("selvedge", SelvedgeFileSystem, clobber=True)
    options = {"peers": [fabric.url(0)], "token": fabric.token}
    with fsspec.open("selvedge://obs@latest/large", **options) as file:
        file.seek(8_000_000)
        assert file.read() == TREE["large"][8_000_000:]
    system = fsspec.filesystem("selvedge", **options)
    assert system.ls("", detail=False) == ["obs"]
    assert system.glob("obs@1/**/*.csv") == ["obs@1/d/ü +%.csv"]
    assert system.cat_file("obs/large", -5) == TREE["large"][-5:]
    assert system.isdir("obs/d") and not system.exists("obs/d/none")
    system.get("obs/", f"{tmp_path}/copy/", recursive=True)
    assert files_in(tmp_path / "copy") == files_in(root)
    with pytest.raises(OSError, match="publish"):
        system.open("obs/new", "wb")


def test_it_keeps_to_one_version_and_takes_no_failure_for_an_absence(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", {"a": b"1", "b": b"1", "c": b"1"})
    system = SelvedgeFileSystem([fabric.url(0), fabric.url(1)], fabric.token, patience=3)
    assert system.cat("obs/a") == b"1"
    datasets.publish("obs", {"a": b"2", "b": b"2", "new": b"2"})
    fabric.kill(0)
    for it in [system, pickle.loads(pickle.dumps(system))]:
        assert dict(it.get_mapper("obs@latest")) == {"a": b"1", "b": b"1", "c": b"1"}
    datasets.retire("obs", 1)
    for ask in [system.exists, system.isfile, system.isdir, system.find, system.cat_file]:
        with pytest.raises(RequestError, match="retired"):
            ask("obs/new")
    system.refresh()
    assert system.cat("obs/a") == b"2"
    fabric.kill(1)
    with pytest.raises(SelvedgeError):
        system.exists("obs/none")


def test_a_process_has_one_version_and_a_pickled_copy_its_own(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets

    def new(peer: int) -> SelvedgeFileSystem:
        return SelvedgeFileSystem([fabric.url(peer)], fabric.token, skip_instance_cache=True)

    datasets.publish("obs", {"a": b"1"})
    first = new(0)
    assert first.cat("obs/a") == b"1"
    datasets.publish("obs", {"a": b"2"})
    assert ThreadPoolExecutor().submit(lambda: new(1).cat("obs/a")).result() == b"1"
    sent = pickle.dumps(new(2))
    new(3).refresh()
    assert first.cat("obs/a") == b"2"
    assert pickle.loads(sent).cat("obs/a") == b"1"
    datasets.publish("obs", {"a": b"3"})
    pickle.loads(sent).refresh()
    assert first.cat("obs/a") == b"2"


def test_links_are_followed_but_not_out_or_round(fabric: Fabric, tmp_path: Path) -> None:
    many = {f"old/{it}": b"2" for it in range(1001)}
    write(root := tmp_path / "tree", {"all/a": b"1", **many})
    for name, target in [("all/b", "../old"), ("all/up", "."), ("all/out", "/x"), ("old/z", "0")]:
        (root / name).symlink_to(target)
    Client.local(fabric.folder).datasets.publish("obs", root)
    system = SelvedgeFileSystem(folder=fabric.folder)
    linked = [f"obs/all/b/{it}" for it in [*range(1001), "z"]]
    assert system.find("obs/all") == sorted(["obs/all/a", *linked])
    assert system.info("obs/all/b") in system.ls("obs/all")


def test_duckdb_reads_each_version_though_sizes_and_times_stay(fabric: Fabric) -> None:
    duckdb, datasets = import_module("duckdb"), Client.local(fabric.folder).datasets
    database = duckdb.connect(config={"autoinstall_known_extensions": False})
    database.register_filesystem(system := SelvedgeFileSystem(folder=fabric.folder))
    (root := fabric.folder.parent / "tree").mkdir()
    (root / "empty").touch()
    os.utime(root / "empty", (1e9, 1e9))
    dates = []
    for number in range(3):
        database.sql(f"copy (select {number} as n) to '{root}/a.parquet'")
        os.utime(root / "a.parquet", (1e9, 1e9))
        datasets.publish("obs", root)
        system.refresh()
        assert database.sql("from 'selvedge://obs/a.parquet'").fetchall() == [(number,)]
        dates.append(system.modified("obs/a.parquet"))
    assert dates == sorted(set(dates))
    assert system.modified("obs@1/empty").timestamp() == 1e9


def test_plain_http_lists_folders_and_takes_dots(fabric: Fabric) -> None:
    Client.local(fabric.folder).datasets.publish("obs", {"g/a": b"1", "g/b": b"2"}, public=True)
    url = f"{fabric.url(0)}/d/obs/1/g/"
    names = import_module("fsspec").filesystem("http").ls(url, detail=False)
    assert sorted(names) == [f"{url}a", f"{url}b"]
    with closing(HTTPConnection(fabric.peers[0]["http"])) as connection:
        connection.request("GET", "/d/obs/1/./g/../g/b")
        assert connection.getresponse().read() == b"2"


def test_an_open_file_is_pickled_with_its_version(fabric: Fabric) -> None:
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", {"a": b"1111"})
    system = SelvedgeFileSystem(folder=fabric.folder)
    with system.open("obs/a") as file:
        file.seek(1)
        datasets.publish("obs", {"a": b"2222"})
        system.refresh()
        assert pickle.loads(pickle.dumps(file)).read() == b"111"


def test_a_proxys_redirect_shows_no_folder(fabric: Fabric) -> None:
    """Readers take a folder in a file's place for an absent file."""

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(302)
            self.send_header("Location", "/sorry.html")
            self.end_headers()

    Client.local(fabric.folder).datasets.publish("obs", {"d/a": b"1"})
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        proxy = f"http://127.0.0.1:{server.server_port}"
        with pytest.raises(WrongAnswerError):
            Client([proxy], fabric.token).datasets.open("obs@1/d/a")
        assert Client([proxy, fabric.url(0)], fabric.token).datasets.open("obs@1/d/a").size == 1
        assert SelvedgeFileSystem([proxy, fabric.url(0)], fabric.token).isdir("obs/d")
        server.shutdown()
