"""Archives as other programs make them."""

import io
import os
import subprocess
import tarfile
from pathlib import Path

import pytest
from selvedge_client import Client, RequestError

from .conftest import Fabric
from .test_python_datasets import describe, post


@pytest.mark.parametrize(
    "maker", ["bsdtar --format=pax", "tar --format=pax --xattrs --sparse", "tar --sparse", "bsdtar"]
)
def test_an_archive_gives_its_tree(fabric: Fabric, tmp_path: Path, maker: str) -> None:
    tree = tmp_path / "tree"
    for name in ["a/x/1", "a/y/2", "b/\u00e4\nb", "b/" + "long\n" * 40, "c/holes"]:
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        (tree / name).write_bytes(name.encode())
    (tree / "empty").mkdir()
    (tree / "link").symlink_to("\u00e4\n" * 60)
    os.setxattr(tree / "a/x/1", "user.comment", b"two\n14 path=other\nlines")
    with open(tree / "c/holes", "r+b") as file:
        for at in range(1, 60):
            os.pwrite(file.fileno(), b"data", at * 70_001)
        file.truncate(9_000_000)
    for at, path in enumerate(tree.rglob("*")):
        nanos = (10**9 + at) * 10**9 + at * ("pax" in maker)
        os.utime(path, ns=(nanos, nanos), follow_symlinks=False)
    utf_8 = os.environ | {"LC_ALL": "C.UTF-8"}
    body = subprocess.check_output([*maker.split(), "-cf-", "."], cwd=tree, env=utf_8)
    answer = post(fabric, body)
    assert answer.status == 201, answer.data
    Client.local(fabric.folder).datasets.fetch("obs", tmp_path / "copy")
    is_same = describe(tmp_path / "copy") == describe(tree)
    assert is_same


def test_a_sparse_file_whose_map_is_wrong_is_refused(fabric: Fabric) -> None:
    for lines in ["1 0 5", "1 7 4", "2 4 2 0 2", "1 x 4", "9 0 4", f"1 {2**64 - 1} 4", "-1"]:
        data = (lines.replace(" ", "\n") + "\n").encode().ljust(512, b"\0") + b"data"
        info = tarfile.TarInfo("file")
        info.size, info.pax_headers = len(data), {"GNU.sparse.realsize": "10"}
        with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
            tar.addfile(info, io.BytesIO(data))
        assert post(fabric, archive.getvalue()).status == 400, lines


@pytest.mark.parametrize(
    ("kind", "records"),
    [
        (tarfile.REGTYPE, {"GNU.sparse.major": "1", "GNU.sparse.minor": "0"}),
        (tarfile.REGTYPE, {"SUN.holesdata": " 0 100 612"}),
        (tarfile.DIRTYPE, {}),
        (tarfile.SYMTYPE, {"linkpath": "last"}),
    ],
    ids=["no size", "Solaris", "folder", "link"],
)
def test_an_entry_that_others_read_otherwise_is_refused(
    fabric: Fabric, kind: bytes, records: dict[str, str]
) -> None:
    info = tarfile.TarInfo("first")
    info.type, info.size, info.pax_headers = kind, 512, records
    empty_files = tarfile.TarInfo("first-hidden").tobuf() + tarfile.TarInfo("last").tobuf()
    assert post(fabric, info.tobuf() + empty_files + bytes(1024)).status == 400


@pytest.mark.parametrize("name", ["fabric/write.toml", "fabric.json"])
def test_credentials_are_refused_in_an_archive_and_in_a_mapping(fabric: Fabric, name: str) -> None:
    data, path = (fabric.folder / name).read_bytes(), "a/" + name.replace(".toml", ".cred")
    info = tarfile.TarInfo(path)
    info.size = len(data)
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        tar.addfile(info, io.BytesIO(data))
    answer = post(fabric, archive.getvalue())
    assert answer.status == 400 and b"a fabric's credentials" in answer.data
    with pytest.raises(RequestError, match="a fabric's credentials"):
        Client.local(fabric.folder).datasets.publish("obs", {path: data})
