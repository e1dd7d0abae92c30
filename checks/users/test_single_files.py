"""Storing and fetching one file, beside failures and other programs."""

import ctypes
import io
import os
import shutil
import socket
import struct
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
import urllib3
from selvedge_client import Client, SelvedgeError

from .conftest import LIMIT_S, PROGRAM, Fabric, needs_root
from .test_dataset_disks import mounted
from .test_s3 import run


def test_python_can_repeat_an_upload_that_has_failed(fabric: Fabric) -> None:
    client, file = Client.local(fabric.folder), io.BytesIO(b"skipped, and the rest")
    file.seek(9)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        away = Client([f"http://127.0.0.1:{deaf.getsockname()[1]}"], fabric.token, patience=0)
        with pytest.raises(SelvedgeError):
            away.put_file(file)
    assert b"".join(client.read_file(client.put_file(file))) == b"and the rest"


def test_python_stores_no_file_that_is_saved_meanwhile(fabric: Fabric, tmp_path: Path) -> None:
    (path := tmp_path / "file").write_bytes(bytes(1 << 20))

    class Saved(io.FileIO):
        def read(self, size: int | None = -1, /) -> bytes:
            block = super().read(size)
            path.write_bytes(b"begun anew")
            return block

    with Saved(path) as file, pytest.raises(OSError, match="changed while it was read"):
        Client.local(fabric.folder).put_file(file)


def position_in(process: int, path: Path) -> int:
    """How much of a file a process has read."""
    for link in Path(f"/proc/{process}/fd").iterdir():
        # It may have closed this one since.
        with suppress(FileNotFoundError):
            if link.readlink() == path:
                return int((link.parent.with_name("fdinfo") / link.name).read_text().split()[1])
    return 0


def test_put_names_no_file_that_is_saved_meanwhile(fabric: Fabric, tmp_path: Path) -> None:
    """The file is far too large to be stored before its save."""
    (path := tmp_path / "file").touch()
    os.truncate(path, 1 << 40)
    words = [PROGRAM, "put", str(path), f"--dir={fabric.folder}"]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as put:
        try:
            while put.poll() is None and not position_in(put.pid, path):
                time.sleep(0.01)
        finally:
            path.write_bytes(b"begun anew")
        assert "changed while it was read" in put.communicate(timeout=LIMIT_S)[1]
    assert put.returncode == 2


@needs_root
def test_get_outlasts_a_power_cut_and_gives_away_no_rights(fabric: Fabric, tmp_path: Path) -> None:
    name = Client.local(fabric.folder).put(b"new")
    run("mkfs.ext4", "-q", tmp_path / "disk", "16M")
    with mounted(tmp_path / "disk") as place:
        (place / "file").write_bytes(b"old")
        os.chown(place / "file", 1234, 5678)
        (place / "file").chmod(0o4755)
        run(PROGRAM, "get", name, "-o", place / "file", "--dir", fabric.folder)
        shutil.copy(tmp_path / "disk", tmp_path / "after-the-cut")
    with mounted(tmp_path / "after-the-cut") as place:
        found = (place / "file").stat()
        assert (place / "file").read_bytes() == b"new"
        assert (found.st_uid, found.st_gid, found.st_mode & 0o7777) == (1234, 5678, 0o755)


def test_get_closes_its_file_before_it_shows_it(fabric: Fabric, tmp_path: Path) -> None:
    """Some mounts, such as rclone's, lose the bytes of a file that is renamed while it is open."""
    name, libc = Client.local(fabric.folder).put(b"new"), ctypes.CDLL(None)
    (folder := tmp_path / "watched").mkdir()
    closed, renamed = 0x08, 0x80
    with open(libc.inotify_init(), "rb", buffering=0) as watch:
        assert libc.inotify_add_watch(watch.fileno(), bytes(folder), closed | renamed) >= 0
        run(PROGRAM, "get", name, "-o", folder / "file", "--dir", fabric.folder)
        events = watch.read(4096)
    # A name this short is padded to 16 bytes.
    assert [kind for (kind,) in struct.iter_unpack("4xI24x", events)] == [closed, renamed]


def test_get_keeps_a_replaced_files_acl(fabric: Fabric, tmp_path: Path) -> None:
    name, acl = Client.local(fabric.folder).put(b"new"), "system.posix_acl_access"
    (path := tmp_path / "file").write_bytes(b"old")
    # The owner, one more user, the group, the mask and the others.
    rules = [(1, 6, -1), (2, 4, 1234), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    value = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *it) for it in rules)
    os.setxattr(path, acl, value)
    run(PROGRAM, "get", name, "-o", str(path), f"--dir={fabric.folder}")
    assert (path.read_bytes(), os.getxattr(path, acl)) == (b"new", value)


def test_the_tail_of_a_resumed_upload_is_no_file(fabric: Fabric) -> None:
    headers = {"Authorization": f"Bearer {fabric.token}", "Content-Range": "bytes 4-7/8"}
    answer = urllib3.request("POST", f"{fabric.url(0)}/v1/files", body=b"tail", headers=headers)
    assert (answer.status, b"Content-Range" in answer.data) == (400, True)
