"""What publishing and fetching must know of the client's own disk."""

import io
import mmap
import os
import shutil
import subprocess
import tarfile
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import pairwise
from pathlib import Path

import pytest
from selvedge_client import Client, archive

from .conftest import PROGRAM, Fabric, needs_root
from .test_s3 import contents, run, selvedge


@contextmanager
def mounted(disk: Path) -> Iterator[Path]:
    (place := disk.with_suffix(".mounted")).mkdir()
    run("mount", "-o", "loop", disk, place)
    try:
        yield place
    finally:
        run("umount", place)


@needs_root
@pytest.mark.parametrize("tool", ["python", "command"])
def test_a_fetched_folder_outlasts_a_power_cut(fabric: Fabric, tmp_path: Path, tool: str) -> None:
    datasets = Client.local(fabric.folder).datasets
    files = {f"deep/{size}": os.urandom(size) for size in [10, 50_000]}
    datasets.publish("obs", files)
    run("mkfs.ext4", "-q", tmp_path / "disk", "16M")
    with mounted(tmp_path / "disk") as place:
        if tool == "python":
            datasets.fetch("obs", place / "copy")
        else:
            selvedge(fabric, "fetch", "obs", place / "copy")
        shutil.copy(tmp_path / "disk", tmp_path / "after-the-cut")
    with mounted(tmp_path / "after-the-cut") as place:
        assert contents(place / "copy") == files


@needs_root
@pytest.mark.parametrize("path", ["", "/deep/large"])
def test_unfinished_files_keep_no_version_from_a_disk_that_it_fits(
    fabric: Fabric, tmp_path: Path, path: str
) -> None:
    files = {"deep/large": os.urandom(20 << 20)}
    Client.local(fabric.folder).datasets.publish("obs", files)
    run("mkfs.ext4", "-q", "-O", "^has_journal", tmp_path / "disk", "32M")
    with mounted(tmp_path / "disk") as place:
        (copy := place / "copy").mkdir()
        (copy / "notes").write_bytes(b"mine")
        fetch = [PROGRAM, "dataset", "fetch", f"obs{path}", f"{copy}{path}"]
        fetch.append(f"--dir={fabric.folder}")
        cut = subprocess.run(["prlimit", f"--fsize={15 << 20}", "--core=0", *fetch], check=False)
        assert cut.returncode and sorted(map(len, contents(copy).values())) == [4, 15 << 20]
        full = subprocess.run(fetch, check=False, capture_output=True, text=True)
        assert full.returncode and "No space left" in full.stderr
        assert list(contents(copy)) == ["notes"]
        run(*fetch)
        is_same = contents(copy) == files | {"notes": b"mine"}
        assert is_same


@needs_root
def test_a_disk_that_ignores_case_gets_the_version_or_an_error(
    fabric: Fabric, tmp_path: Path
) -> None:
    datasets, data = Client.local(fabric.folder).datasets, os.urandom(50_000)
    (drive := tmp_path / "drive").mkdir()
    run("truncate", "--size=16M", tmp_path / "disk")
    run("mkfs.exfat", tmp_path / "disk")
    with ExitStack() as undo:
        device = run("losetup", "--find", "--show", tmp_path / "disk").strip()
        undo.callback(run, "losetup", "--detach", device)
        run("mount.exfat-fuse", device, drive)
        undo.callback(run, "umount", drive)
        for path in ["Raw/Stations.csv", "Raw/stations.csv", "raw/stations.csv"]:
            datasets.publish("obs", {path: data})
            selvedge(fabric, "fetch", "obs", drive, "--delete")
            assert contents(drive) == {path: data}
        datasets.publish("obs", {"raw/stations.csv": data, "raw/STATIONS.csv": b"other"})
        with pytest.raises(subprocess.CalledProcessError):
            selvedge(fabric, "fetch", "obs", drive, "--delete")
        assert contents(drive) == {"raw/stations.csv": data}


@pytest.mark.parametrize("tool", ["python", "command"])
def test_a_mapped_file_is_not_published_torn(fabric: Fabric, tmp_path: Path, tool: str) -> None:
    datasets, tree = Client.local(fabric.folder).datasets, tmp_path / "tree"
    tree.mkdir()
    (tree / "grid").write_bytes(os.urandom(20_000_000))
    with open(tree / "grid", "r+b") as file:
        grid = mmap.mmap(file.fileno(), 0)
    grid[:8] = grid[-8:] = bytes(8)
    has_ended = threading.Event()

    def count() -> None:
        """The file's end is never ahead of its start."""
        while not has_ended.wait(0.001):
            grid[:8] = grid[-8:] = (int.from_bytes(grid[:8]) + 1).to_bytes(8)

    threading.Thread(target=count).start()
    try:
        if tool == "python":
            datasets.publish("obs", tree)
        else:
            words = [PROGRAM, "dataset", "publish", "obs", str(tree), f"--dir={fabric.folder}"]
            subprocess.run(words, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as error:
        assert "changed while it was read" in str(getattr(error, "stderr", error))
        return
    finally:
        has_ended.set()
    published = b"".join(datasets.read("obs/grid"))
    assert published[-8:] <= published[:8]


def test_python_goes_on_sending_while_it_reads_a_file_again(
    fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Gateways and proxies end a silent body. Here any reading counts as a long one."""
    monkeypatch.setattr(archive, "LONGEST_SILENCE_S", 0, raising=False)
    files = {"large": bytes(range(256)) * 30_001, "later": b"odd"}
    (tree := tmp_path / "tree").mkdir()
    for name, data in files.items():
        (tree / name).write_bytes(data)
    counts = Path("/proc/thread-self/io")
    read = [int(counts.read_text().split()[1]) for _ in archive.Archive(tree)]
    assert max(after - before for before, after in pairwise(read)) < 1 << 20
    datasets = Client.local(fabric.folder).datasets
    datasets.publish("obs", tree)
    selvedge(fabric, "fetch", "obs", tmp_path / "out")
    assert contents(tmp_path / "out") == files


def archived(place: Path, early: str, late: str = ":") -> dict[str, int]:
    """The sizes of the files that Python sends of `current`. Scripts run amid `a` and `z`."""
    setup = """mkdir -p old/b new/b; truncate -s 9M old/a new/a old/z new/z
        echo new > new/b/c; : > old/b/c; ln -s old current"""
    subprocess.run(["sh", "-ec", setup], cwd=place, check=True)
    blocks, sent = iter(archive.Archive(place / "current")), bytearray()
    for script, least in [(early, 1), (late, 10 << 20)]:
        while len(sent) < least:
            sent += next(blocks)
        subprocess.run(["sh", "-ec", script], cwd=place, check=True)
    with tarfile.open(fileobj=io.BytesIO(sent + b"".join(blocks))) as tar:
        return {it.name: it.size for it in tar if it.isfile()}


def test_python_sends_one_release_though_its_link_is_turned_and_back(tmp_path: Path) -> None:
    sizes = archived(tmp_path, "ln -sfn new current", "ln -sfn old current")
    assert sizes == {"a": 9 << 20, "b/c": 0, "z": 9 << 20}


@pytest.mark.parametrize("emptying", ["rm -r old/b; mkdir old/b", "rm old/b/c"])
def test_python_sends_no_folder_that_is_replaced_and_emptied(tmp_path: Path, emptying: str) -> None:
    with pytest.raises(archive.UnreadableError, match="changed while it was read"):
        archived(tmp_path, f"ln -sfn new current; {emptying}")


def test_python_sends_no_working_folder_that_was_removed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "out").mkdir()
    monkeypatch.chdir(tmp_path / "out")
    (tmp_path / "out").rmdir()
    with pytest.raises(archive.UnreadableError):
        b"".join(iter(archive.Archive(".")))


def test_get_keeps_the_mode_of_the_file_that_it_replaces(fabric: Fabric, tmp_path: Path) -> None:
    (path := tmp_path / "shared").touch()
    path.chmod(0o666)
    run(PROGRAM, "get", Client.local(fabric.folder).put(b"new"), "-o", path, "--dir", fabric.folder)
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"new", 0o666)
