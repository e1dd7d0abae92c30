"""Publishing a folder that changes, or that is odd, by the command and by Python."""

import fcntl
import os
import shlex
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from selvedge_client import Client

from .conftest import LIMIT_S, PROGRAM, Fabric, needs_root
from .test_s3 import contents, run, selvedge

by_both = pytest.mark.parametrize("tool", ["python", "command"])

PUBLISH = """import sys, selvedge_client
selvedge_client.Client.local(sys.argv[1]).datasets.publish("obs", sys.argv[2])"""


def publishing(fabric: Fabric, tool: str, tree: Path | str) -> list[str]:
    if tool == "python":
        return [sys.executable, "-c", PUBLISH, str(fabric.folder), str(tree)]
    return [PROGRAM, "dataset", "publish", "obs", str(tree), f"--dir={fabric.folder}"]


def change_meanwhile(tree: Path, script: str, words: list[str]) -> None:
    """A lease holds the publication between `a` and `z`, as a large file would on a slow line."""
    with open(tree / "held", "rb") as held:
        fcntl.fcntl(held, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with subprocess.Popen(words) as publish:
            while fcntl.fcntl(held, fcntl.F_GETLEASE) == fcntl.F_WRLCK:
                assert publish.poll() is None
                time.sleep(0.01)
            subprocess.run(["sh", "-c", script], cwd=tree, check=False)
            held.close()
            assert publish.wait(LIMIT_S) == 0


@by_both
@pytest.mark.parametrize("meanwhile", ["echo 2 | tee a >z", "echo 2 >saved", "mv z b", "rm a"])
def test_a_version_is_a_tree_that_existed(
    fabric: Fabric, tmp_path: Path, tool: str, meanwhile: str
) -> None:
    (tree := tmp_path / "tree").mkdir()
    for name in ["a", "held", "z"]:
        (tree / name).write_bytes(b"1\n")
    change_meanwhile(tree, meanwhile, publishing(fabric, tool, tree))
    selvedge(fabric, "fetch", "obs@1", tmp_path / "copy")
    assert contents(tmp_path / "copy") == contents(tree)


@needs_root
@by_both
def test_a_change_behind_a_mount_is_seen(fabric: Fabric, tmp_path: Path, tool: str) -> None:
    """The kernel remembers the files' times, as it does on NFS."""
    tree, mount = tmp_path / "tree", tmp_path / "mount"
    run("mkdir", tree, tree / "d", mount)
    for name in ["d/a", "held", "z"]:
        (tree / name).write_bytes(b"1\n")
    run("mergerfs", "-o", "cache.attr=60,cache.entry=60", tree, mount)
    try:
        change_meanwhile(tree, "echo 2 | tee d/a >z", publishing(fabric, tool, mount))
    finally:
        run("umount", "--lazy", mount)
    selvedge(fabric, "fetch", "obs@1", tmp_path / "copy")
    assert contents(tmp_path / "copy") == contents(tree)


def test_python_commits_no_tree_that_never_rests(
    fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tree := tmp_path / "tree").mkdir()
    (tree / "a").touch()
    (tree / "link").symlink_to("a")
    datasets = Client.local(fabric.folder).datasets

    def append(*_: object, **__: object) -> bytes:
        with open(tree / "a", "ab") as file:
            file.write(b"more")
        return b"a"

    monkeypatch.setattr(os, "readlink", append)
    with pytest.raises(OSError, match=r"tree/a' changed while it was read.*snapshot"):
        datasets.publish("obs", tree)
    assert list(datasets.list()) == []


@needs_root
@by_both
def test_a_removed_folder_of_an_overlay_is_refused(
    fabric: Fabric, tmp_path: Path, tool: str
) -> None:
    """It keeps a link, and lists as empty."""
    script = f"""mkdir -p lower/out upper work merged; touch lower/out/data
        mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work merged
        cd merged/out; rm -r $PWD; {shlex.join(publishing(fabric, tool, "."))}"""
    words = ["unshare", "--mount", "sh", "-ec", script]
    ended = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert ended.returncode and "No such file or directory" in ended.stderr
    assert list(Client.local(fabric.folder).datasets.list()) == []


# As Samba does, it writes out what it has kept back, and then gives up its lease.
HOLDER = """import fcntl, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
with open(sys.argv[1], "w") as file:
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print(flush=True)
    signal.sigtimedwait([signal.SIGIO], 60)
    file.write("kept back")"""


@by_both
def test_a_file_with_a_lease_is_published(fabric: Fabric, tmp_path: Path, tool: str) -> None:
    (tree := tmp_path / "tree").mkdir()
    hold = [sys.executable, "-c", HOLDER, str(tree / "leased")]
    with subprocess.Popen(hold, stdout=subprocess.PIPE) as holder:
        if not (holder.stdout and holder.stdout.readline()):
            pytest.skip("this file system gives no leases")
        run(*publishing(fabric, tool, tree))
    assert b"".join(Client.local(fabric.folder).datasets.read("obs/leased")) == b"kept back"


def test_python_names_the_limit_of_depth(fabric: Fabric, tmp_path: Path) -> None:
    datasets, tree = Client.local(fabric.folder).datasets, tmp_path / "tree"
    run("mkdir", "-p", deepest := tree / ("d/" * 256))
    (deepest / "file").write_bytes(b"deep")
    datasets.publish("obs", tree)
    datasets.fetch("obs", tmp_path / "copy")
    run("diff", "-r", tree, tmp_path / "copy")
    for more in [1, 344]:
        run("mkdir", "-p", deepest / ("d/" * more))
        with pytest.raises(OSError, match="more than 256 deep"):
            datasets.publish("obs", tree)
    run("rm", "-r", tree)


IN_LOCALE = """import os, sys, selvedge_client
assert sys.getfilesystemencoding() != "utf-8"
datasets = selvedge_client.Client.local(sys.argv[1]).datasets
datasets.publish("obs", "tree")
datasets.fetch("obs", "by-python")
datasets.publish("text", {"\\u20ac": b"euro", "\\xfc": b""})
assert b"".join(datasets.read("text/\\u20ac")) == b"euro"
"""


@pytest.mark.parametrize("charset", ["ISO-8859-1", "ANSI_X3.4-1968", "EUC-JP", "BIG5"])
def test_python_keeps_the_bytes_of_names_in_any_locale(
    fabric: Fabric, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, charset: str
) -> None:
    monkeypatch.chdir(tmp_path)
    os.makedirs(b"tree/z\xc3\xbcrich")
    # Big5 has two codes for the last name's sign.
    for name in [b"\xe2\x82\xac", b"m\xfcnchen", b"\xa2\xcc", b"\xa4\x51"]:
        with open(b"tree/z\xc3\xbcrich/" + name, "wb") as file:
            file.write(name)
        os.symlink(name, b"tree/" + name)
    run("localedef", "-i", "C", "-f", charset, "./made")
    locale = {"LC_ALL": "made", "LOCPATH": str(tmp_path), "PYTHONUTF8": "0"}
    words = [sys.executable, "-c", IN_LOCALE, str(fabric.folder)]
    subprocess.run(words, env=os.environ | locale, check=True, timeout=LIMIT_S)
    selvedge(fabric, "fetch", "obs", "by-command")
    for copy in ["by-command", "by-python"]:
        run("diff", "-r", "--no-dereference", "tree", copy)
