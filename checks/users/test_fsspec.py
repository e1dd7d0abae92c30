"""The fsspec file system."""

import pickle
import random
from importlib import import_module
from pathlib import Path

import pytest
from selvedge_client import Client, RequestError, SelvedgeError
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
