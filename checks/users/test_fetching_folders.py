"""What `dataset fetch` spares of a copy, on disks of several kinds."""

import ctypes
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import pytest
from selvedge_client import Client

from .conftest import LIMIT_S, PROGRAM, Fabric, needs_root
from .test_s3 import contents, run

MINE = b"the user's edit"
SHELF = ".selvedge-replaced"
RENAMES = "rename,renameat,renameat2"


@dataclass
class Mirror:
    """A copy of a dataset that keeps one version."""

    fabric: Fabric
    copy: Path
    # What each fetch is given.
    flags: tuple[str, ...] = ()
    # How the names begin that a fetch may add on this disk.
    added: tuple[str, ...] = (".selvedge-fetched",)

    def publish(self, tree: Mapping[str, bytes] | Path, keep: int = 1) -> None:
        Client.local(self.fabric.folder).datasets.publish("obs", tree, keep=keep, allow_shrink=True)

    def words(self, *flags: str, path: str = "") -> list[str]:
        fetch = [PROGRAM, "dataset", "fetch", f"obs{path}", f"{self.copy}{path}"]
        return [*fetch, *{*flags, *self.flags}, f"--dir={self.fabric.folder}"]

    def update(self, files: Mapping[str, bytes], *flags: str) -> None:
        self.publish(files)
        run(*self.words(*flags))

    def refusal(self, *flags: str, path: str = "") -> str:
        words = self.words(*flags, path=path)
        ended = subprocess.run(words, capture_output=True, text=True, timeout=LIMIT_S, check=False)
        assert ended.returncode, ended.stderr
        return ended.stderr

    def files(self) -> dict[str, bytes]:
        return {
            key: it for key, it in contents(self.copy).items() if not key.startswith(self.added)
        }

    def held(self, *flags: str, crash: bool = False) -> subprocess.Popen[bytes]:
        """Starts a fetch, and returns while it is held before it takes out `notes`.

        With `crash` it is held after that too.
        """
        trace = self.fabric.folder.with_name("trace")
        strace = ["strace", "-fo", str(trace), f"-etrace={RENAMES}"]
        strace.append(f"-einject={RENAMES}:delay_enter=1s" + ":delay_exit=1s" * crash)
        fetch = subprocess.Popen(strace + self.words(*flags), stderr=subprocess.PIPE)
        while not (trace.exists() and ', "notes", ' in trace.read_text()):
            assert fetch.poll() is None
            time.sleep(0.002)
        return fetch

    def crash(self, is_saved: bool = False) -> None:
        """Kills a fetch just after its exchange of `notes`."""
        with self.held(crash=True) as strace:
            if is_saved:
                save(self.copy / "notes", "by rename")
            while (self.copy / "notes").read_bytes() != b"2":
                time.sleep(0.002)
            os.kill(int(run("pgrep", "-P", str(strace.pid))), signal.SIGKILL)


@pytest.fixture
def mirror(fabric: Fabric, tmp_path: Path) -> Mirror:
    return Mirror(fabric, tmp_path / "copy")


def on(*disks: str) -> pytest.MarkDecorator:
    marked = [pytest.param(it, marks=[needs_root] * (it != "own")) for it in disks]
    return pytest.mark.parametrize("anywhere", marked, indirect=True)


@pytest.fixture
def anywhere(request: pytest.FixtureRequest, mirror: Mirror, tmp_path: Path) -> Iterator[Mirror]:
    """A mirror on some kind of disk.

    ramfs has no extended attributes, and in some kernels no leases. mergerfs has no exchange, and
    can be written from behind, as NFS can. exFAT has no attributes, no exchange and no links.
    """
    with ExitStack() as undo:
        mirror.copy.mkdir()
        match request.param:
            case "ramfs":
                run("mount", "-t", "ramfs", "none", mirror.copy)
            case "mergerfs":
                (tmp_path / "behind").mkdir()
                options = "minfreespace=1M,cache.attr=60"
                run("mergerfs", "-o", options, tmp_path / "behind", mirror.copy)
            case "exfat":
                run("truncate", "--size=16M", tmp_path / "disk")
                run("mkfs.exfat", tmp_path / "disk")
                device = run("losetup", "--find", "--show", tmp_path / "disk").strip()
                undo.callback(run, "losetup", "--detach", device)
                run("mount.exfat-fuse", device, mirror.copy)
                mirror.flags = ("--delete",)
        if request.param in ("ramfs", "mergerfs"):
            mirror.added += (SHELF,)
        if request.param != "own":
            undo.callback(run, "umount", mirror.copy)
        yield mirror


def save(path: Path, how: str) -> None:
    if how == "in place":
        path.write_bytes(MINE)
        return
    path.with_name("saving").write_bytes(MINE)
    if how == "as a copy":
        os.utime(path.with_name("saving"), (1e9, 1e9))
    path.with_name("saving").rename(path)


@on("own", "ramfs", "mergerfs")
@pytest.mark.parametrize("how", ["in place", "by rename", "as a copy"])
def test_a_mirror_follows_its_dataset_and_keeps_an_edit(anywhere: Mirror, how: str) -> None:
    for number in b"123":
        anywhere.update(files := dict.fromkeys(["notes", "sub/other"], bytes([number])))
        assert anywhere.files() == files
    save(anywhere.copy / "notes", how)
    anywhere.publish(files := dict.fromkeys(files, b"4"))
    assert "copy/notes, where the copy has data" in anywhere.refusal()
    assert anywhere.files() == files | {"notes": MINE}
    run(*anywhere.words("--delete"))
    assert contents(anywhere.copy) == files


@on("own", "mergerfs", "exfat")
@pytest.mark.parametrize("flags", [[], ["--delete"]])
@pytest.mark.parametrize("how", ["in place", "by rename"])
@pytest.mark.parametrize("name", ["notes", "other"], ids=["replaced", "removed"])
def test_a_save_in_the_last_instant_is_kept(
    anywhere: Mirror, name: str, how: str, flags: list[str]
) -> None:
    anywhere.update({"notes": b"1"})
    anywhere.publish({name: b"2"}, keep=2)
    with anywhere.held(*flags) as fetch:
        save(anywhere.copy / "notes", how)
        error = fetch.communicate(timeout=LIMIT_S)[1].decode()
    [kept] = [key for key, data in anywhere.files().items() if data == MINE]
    assert fetch.returncode and kept.startswith("notes") and f"copy/{kept}" in error


@pytest.mark.parametrize("is_saved", [False, True])
def test_the_next_fetch_judges_what_a_crash_has_left(mirror: Mirror, is_saved: bool) -> None:
    mirror.update({"notes": b"1"})
    mirror.publish({"notes": b"2"})
    mirror.crash(is_saved)
    assert len(mirror.files()) == 2
    if is_saved:
        assert "notes.saved-" in mirror.refusal()
    run(*mirror.words())
    assert sorted(mirror.files().values()) == [b"2", MINE][: 1 + is_saved]


def test_a_crash_makes_no_edit_of_a_file_without_a_note(mirror: Mirror) -> None:
    mirror.update({"notes": b"1"})
    os.removexattr(mirror.copy, "user.selvedge.fetched.obs")
    os.removexattr(mirror.copy / "notes", "user.selvedge.fetched")
    mirror.publish({"notes": b"2"})
    mirror.crash()
    run(*mirror.words())
    assert contents(mirror.copy) == {"notes": b"2", f"{SHELF}/notes": b"1"}


@on("own", "mergerfs", "exfat")
@pytest.mark.parametrize("name", ["log", "other"], ids=["replaced", "removed"])
def test_an_open_writer_loses_nothing(anywhere: Mirror, name: str) -> None:
    anywhere.update({"log": b"1"})
    anywhere.publish({name: b"2"})
    with open(anywhere.copy / "log", "ab") as log:
        assert "still has open" in anywhere.refusal("--delete")
        log.write(MINE)
    assert sorted(anywhere.files().values()) == [b"1" + MINE, b"2"]


@on("mergerfs")
@pytest.mark.parametrize("name", ["sub/log", "other"], ids=["replaced", "removed"])
def test_a_writer_behind_the_mount_loses_nothing(
    anywhere: Mirror, tmp_path: Path, name: str
) -> None:
    anywhere.update({"sub/log": b"1"})
    anywhere.publish({name: b"2"}, keep=2)
    with open(tmp_path / "behind/sub/log", "ab") as log:
        assert SHELF in subprocess.check_output(anywhere.words(), stderr=subprocess.STDOUT).decode()
        run(*anywhere.words())
        log.write(MINE)
    assert contents(tmp_path / "behind") == {name: b"2", f"{SHELF}/sub/log": b"1" + MINE}
    anywhere.update({name: b"3"}, "--delete")
    assert contents(anywhere.copy) == {name: b"3"}


@on("exfat")
def test_a_disk_that_cannot_spare_a_save_needs_delete(anywhere: Mirror) -> None:
    anywhere.update({"notes": b"1"})
    anywhere.flags = ()
    for files in [{"notes": b"2"}, {"notes": b"1", "new": b"3"}]:
        anywhere.publish(files, keep=3)
        assert "give --delete" in anywhere.refusal()
        assert anywhere.files() == {"notes": b"1"}


class RefusedError(Exception):
    """A fetch has failed."""


@needs_root
@pytest.mark.xfail(strict=True, raises=RefusedError)
def test_known_issue_a_fetch_fails_on_a_mount_that_has_yet_to_upload(
    mirror: Mirror, tmp_path: Path
) -> None:
    (behind := tmp_path / "behind").mkdir()
    mirror.copy.mkdir()
    mount = ["rclone", "mount", str(behind), str(mirror.copy), f"--cache-dir={tmp_path}/cache"]
    options = ["--config=/dev/null", "--vfs-cache-mode=writes", "--vfs-write-back=1h"]
    with subprocess.Popen(mount + options) as rclone:
        try:
            while not mirror.copy.is_mount():
                assert rclone.poll() is None
                time.sleep(0.01)
            mirror.update({"notes": b"1"}, "--delete")
            mirror.publish({"notes": b"2"})
            if subprocess.run(mirror.words("--delete"), check=False, timeout=LIMIT_S).returncode:
                raise RefusedError
        finally:
            rclone.terminate()


@on("own", "ramfs")
def test_a_leftover_without_a_note_is_not_taken_for_an_edit(anywhere: Mirror) -> None:
    """An earlier release has fetched it, from a version that is retired."""
    anywhere.publish(first := dict.fromkeys(["returns", "folder/returns", "edited"], b"1"))
    for name, data in first.items():
        (anywhere.copy / name).parent.mkdir(exist_ok=True)
        (anywhere.copy / name).write_bytes(data)
        os.utime(anywhere.copy / name, (0, 0))
    anywhere.update({"other": b"2"})
    anywhere.update(third := {"other": b"2", "returns": b"3", "folder/returns": b"3"})
    shelf = {".selvedge-replaced/returns": b"1", ".selvedge-replaced/folder/returns": b"1"}
    found = contents(anywhere.copy)
    found.pop(".selvedge-fetched", None)
    assert found == third | shelf | {"edited": b"1"}
    (anywhere.copy / "other").write_bytes(MINE)
    os.utime(anywhere.copy / "other", (0, 0))
    anywhere.publish({"other": b"4"})
    assert "--delete" in anywhere.refusal()
    assert (anywhere.copy / "other").read_bytes() == MINE


def test_a_watcher_hears_last_of_the_new_file(mirror: Mirror) -> None:
    """After an exchange alone, lsyncd deleted each updated file from its replica."""
    mirror.update({"notes": b"1"})
    libc, closed, left, came, removed = ctypes.CDLL(None), 0x08, 0x40, 0x80, 0x200
    with open(libc.inotify_init(), "rb", buffering=0) as watch:
        wanted = closed | left | came | removed
        assert libc.inotify_add_watch(watch.fileno(), bytes(mirror.copy), wanted) >= 0
        mirror.update({"notes": b"2"})
        events, heard = watch.read(4096), []
    while events:
        kind, length = struct.unpack_from("4xI4xI", events)
        heard += [kind] * events[16:].startswith(b"notes\0")
        events = events[16 + length :]
    assert heard[-2:] == [came, closed]


@pytest.mark.parametrize("keep", [1, 2])
def test_a_mirror_without_notes_goes_on_updating(mirror: Mirror, keep: int) -> None:
    """An earlier release made it. Only a kept version can prove that its files are not yours."""
    mirror.publish(first := dict.fromkeys(["a/changes", "b/later"], b"1"))
    for name, data in first.items():
        (mirror.copy / name).parent.mkdir(parents=True)
        (mirror.copy / name).write_bytes(data)
        os.utime(mirror.copy / name, (0, 0))
    mirror.publish(second := first | {"a/changes": b"2"}, keep)
    run(*mirror.words())
    shelf = {".selvedge-replaced/a/changes": b"1"} if keep == 1 else {}
    assert contents(mirror.copy) == second | shelf
    mirror.update(third := dict.fromkeys(first, b"3"))
    assert contents(mirror.copy) == third | shelf


def test_one_file_and_pythons_copy_have_notes_too(mirror: Mirror) -> None:
    mirror.publish({"notes": b"1"})
    Client.local(mirror.fabric.folder).datasets.fetch("obs", mirror.copy)
    for data in [b"2", b"3"]:
        mirror.publish({"notes": data})
        run(*mirror.words(path="/notes"))
        assert contents(mirror.copy) == {"notes": data}
    save(mirror.copy / "notes", "in place")
    assert "--delete" in mirror.refusal(path="/notes")
    assert contents(mirror.copy) == {"notes": MINE}


def test_a_link_follows_its_dataset_unless_the_user_has_turned_it(
    mirror: Mirror, tmp_path: Path
) -> None:
    (tree := tmp_path / "tree").mkdir()
    (tree / "file").touch()
    for target in ["1", "2"]:
        run("ln", "-sfn", target, tree / "current")
        run("touch", "-hd", "tomorrow", tree / "current")
        mirror.publish(tree)
        run(*mirror.words())
        assert os.readlink(mirror.copy / "current") == target
    run("ln", "-sfn", "mine", mirror.copy / "current")
    assert "copy/current" in mirror.refusal()
    assert os.readlink(mirror.copy / "current") == "mine"


def test_an_updated_file_keeps_who_may_use_it(mirror: Mirror, tmp_path: Path) -> None:
    (tree := tmp_path / "tree").mkdir()
    modes = {"secret": 0o400, "shared": 0o666, "listed": 0o640, "runs": 0o640}
    mirror.update(dict.fromkeys(modes, b"1"))
    for name, mode in modes.items():
        (mirror.copy / name).chmod(mode)
        (tree / name).write_bytes(b"2")
    (tree / "runs").chmod(0o755)
    # User 1234 may read it, and its group may not.
    entries = [(1, 6, 0), (2, 4, 1234), (4, 0, 0), (16, 4, 0), (32, 0, 0)]
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *it) for it in entries)
    os.setxattr(mirror.copy / "listed", "system.posix_acl_access", acl)
    acl = os.getxattr(mirror.copy / "listed", "system.posix_acl_access")
    mirror.publish(tree)
    run(*mirror.words())
    assert mirror.files() == dict.fromkeys(modes, b"2")
    assert {it: (mirror.copy / it).stat().st_mode & 0o777 for it in modes} == modes | {
        "runs": 0o750
    }
    assert os.getxattr(mirror.copy / "listed", "system.posix_acl_access") == acl


def fetch_as(mirror: Mirror, user: int) -> subprocess.CompletedProcess[bytes]:
    """The user is in the group 5678, and may read the fabric's folder."""
    rights = ["--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"]
    become = ["setpriv", f"--reuid={user}", f"--regid={user}", "--groups=5678", *rights]
    return subprocess.run([*become, *mirror.words()], umask=0o002, check=False, timeout=LIMIT_S)


@needs_root
@pytest.mark.parametrize("name", ["log", "other"], ids=["replaced", "removed"])
def test_a_writer_of_another_users_file_loses_nothing(mirror: Mirror, name: str) -> None:
    mirror.update({"log": b"1"})
    mirror.copy.chmod(0o777)
    mirror.publish({name: b"2"}, keep=2)
    with open(mirror.copy / "log", "ab") as log:
        for _ in range(2):
            fetch_as(mirror, 1234).check_returncode()
        log.write(MINE)
    assert fetch_as(mirror, 1234).returncode
    [(kept, data)] = [it for it in mirror.files().items() if it != (name, b"2")]
    assert ".saved-" in kept and data == b"1" + MINE


@needs_root
def test_a_containers_root_sees_the_writers_of_others_files(mirror: Mirror) -> None:
    mirror.update({"log": b"1", "idle": b"1"})
    run("chown", "-R", "1234", mirror.copy)
    mirror.publish({"log": b"2", "idle": b"2"})
    with open(mirror.copy / "log", "ab") as log:
        words = ["setpriv", "--bounding-set=-lease", *mirror.words()]
        assert subprocess.run(words, check=False, timeout=LIMIT_S).returncode
        log.write(MINE)
    assert sorted(mirror.files().values()) == [b"1" + MINE, b"2", b"2"]


@needs_root
def test_a_group_shares_a_mirror(mirror: Mirror, tmp_path: Path) -> None:
    (tree := tmp_path / "tree/sub").mkdir(parents=True)
    (tree / "touched").write_bytes(b"same")
    mirror.copy.mkdir()
    os.chown(mirror.copy, 0, 5678)
    mirror.copy.chmod(0o2775)
    for turn, user in enumerate([1234, 1235, 1234, 1235]):
        (tree / "changes").write_bytes(b"%d" % turn)
        (tree / "touched").touch()
        mirror.publish(tree.parent)
        fetch_as(mirror, user).check_returncode()
        # What the other user had written waits for a fetch that can see its writers.
        found = contents(mirror.copy)
        waiting = [found.pop(key) for key in list(found) if "/.selvedge-swap-" in key]
        assert found == contents(tree.parent)
        assert sorted(waiting) == ([b"%d" % (turn - 1), b"same"] if turn else [])
    fetch_as(mirror, 1234).check_returncode()
    assert contents(mirror.copy) == contents(tree.parent)


@pytest.mark.parametrize("command", [["cp", "-a"], ["mv"]])
@pytest.mark.parametrize("is_by_python", [False, True])
def test_an_edit_that_takes_another_files_note_along_is_kept(
    fabric: Fabric, tmp_path: Path, command: list[str], is_by_python: bool
) -> None:
    mirror = Mirror(fabric, tmp_path / "copy")
    mirror.publish({"today": b"monday", "d/base": b"default", "d/other": b"1"})
    if is_by_python:
        Client.local(fabric.folder).datasets.fetch("obs", mirror.copy)
    else:
        run(*mirror.words())
    run(*command, str(mirror.copy / "today"), str(mirror.copy / "d/base"))
    mirror.update(files := {"today": b"tuesday", "d/base": b"default", "d/other": b"2"})
    found = mirror.files()
    assert [it for path, it in found.items() if path.startswith(SHELF)] == [b"monday"]
    assert found.items() >= files.items()


def test_a_note_of_an_earlier_release_hides_no_edit(mirror: Mirror) -> None:
    mirror.update({"today": b"monday", "base": b"default", "same": b"1"})
    for file in mirror.copy.iterdir():
        os.setxattr(file, "user.selvedge.fetched", os.getxattr(file, "user.selvedge.fetched")[:64])
    run("cp", "-a", str(mirror.copy / "today"), str(mirror.copy / "base"))
    mirror.update(files := {"today": b"monday", "base": b"default", "same": b"1", "new": b"2"})
    assert mirror.files() == files | {f"{SHELF}/base": b"monday"}
    # The files that stayed have new notes.
    mirror.update(files := files | {"today": b"tuesday", "same": b"2"})
    assert mirror.files() == files | {f"{SHELF}/base": b"monday"}
