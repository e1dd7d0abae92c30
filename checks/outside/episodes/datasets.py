"""Datasets that are published, retired, freed and fetched amid faults."""

import json
import random
import re
import shutil
import subprocess
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .stage import PAST_GIVING_UP_S, Aimed, Stage

_Tree = dict[str, bytes]
_Version = tuple[str, int]

# Two users race on one dataset and retire by hand. The third has `--keep` retire for it.
_RACED, _ROLLING = "raced", "rolling"
_KEEP = 3
_SIZES = [0, 1, 300, 5_000, 70_000, 300_000, 1_300_000]
_ROUNDS = 3
# A publisher that has died keeps a pin for 40 s.
_FREED_S = 100


def _read(folder: Path) -> _Tree:
    files = (it for it in folder.rglob("*") if it.is_file())
    return {str(it.relative_to(folder)): it.read_bytes() for it in files}


def _write(folder: Path, tree: _Tree) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    for path, body in tree.items():
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        (folder / path).write_bytes(body)


class _Users:
    """What the users sent and were told. Each tree has a file `id` that no other has."""

    def __init__(self, on: Stage, folder: Path) -> None:
        self._on, self._folder = on, folder
        # These come back in later versions, also while their chunks are being freed.
        self._bodies = [on.rng.randbytes(size) for size in _SIZES * 2]
        self._trees: dict[bytes, _Tree] = {}
        self._last: dict[int, _Tree] = {}
        self._ids: dict[_Version, bytes] = {}
        self._doomed: set[_Version] = set()
        self._retired: set[_Version] = set()
        self.done: list[str] = []

    def _run(self, rng: random.Random, *words: str, seconds: float | None = None) -> Any:
        """Returns the command's report, or None if it failed or was killed after `seconds`."""
        fabric, peer = self._on.fabric, rng.choice(self._on.peers)
        try:
            ran = fabric.run(peer, "dataset", *words, "--json", seconds=seconds)
        except subprocess.TimeoutExpired:
            fabric.note(f"{words[:2]} was killed")
            return None
        fabric.note(f"{words[:2]} on {peer}: {ran.returncode} {ran.stdout!r}")
        self._on.expect(ran.returncode in (0, 1, 2), f"{words} crashed: {ran.stderr!r}")
        if ran.returncode:
            return None
        self.done.append(words[0])
        return json.loads(ran.stdout)

    def _saw(self, version: _Version, tree: _Tree) -> None:
        mark = tree.get("id", b"")
        self._on.expect(tree == self._trees.get(mark), f"{version} is no tree that was published")
        self._on.expect(self._ids.setdefault(version, mark) == mark, f"{version} is two trees")

    def publish(self, user: int, name: str, rng: random.Random, seconds: float | None) -> None:
        """Changes a few of the user's files, and publishes them all."""
        tree = self._last.get(user, {}) | {"id": rng.randbytes(16)}
        tree.setdefault("constant", self._bodies[-1])
        for _ in range(4):
            path = f"d{rng.randrange(3)}/f{rng.randrange(3)}"
            tree[path] = rng.choice([rng.choice(self._bodies), rng.randbytes(rng.choice(_SIZES))])
            if rng.random() < 0.2:
                del tree[path]
        self._trees[tree["id"]] = self._last[user] = tree
        _write(source := self._folder / f"source-{user}", tree)
        keep = [f"--keep={_KEEP}"] * (name == _ROLLING)
        if report := self._run(rng, "publish", name, str(source), *keep, seconds=seconds):
            self._saw((name, report["version"]), tree)

    def work(self, user: int, name: str, rng: random.Random, stop: threading.Event) -> None:
        """Any command may fail meanwhile, but none may give a wrong answer."""
        copy = self._folder / f"copy-{user}"
        while not stop.is_set():
            self.publish(user, name, rng, None)
            kept = sorted(it for it in set(self._ids) - self._retired if it[0] == name)
            if name == _RACED and len(kept) > _KEEP:
                # The newest is the base of the other user's publication.
                self._doomed.add(victim := rng.choice([kept[-1], rng.choice(kept)]))
                if self._run(rng, "retire", f"{name}@{victim[1]}"):
                    self._retired.add(victim)
            if rng.random() < 0.5:
                self._run(rng, "free")
            retired = set(self._retired)
            if report := self._run(rng, "fetch", name, str(copy), "--delete"):
                self._saw(latest := (name, report["version"]), _read(copy))
                is_stale = latest in retired or any(it > latest for it in set(kept) - self._doomed)
                self._on.expect(not is_stale, f"{latest} was fetched as the latest of {kept}")

    def free(self) -> None:
        """Waits until every pin that the versions were written under is dropped."""

        def pins() -> set[int]:
            listed = self._on.ask("GET", "/v1/pins")["pins"]
            return {it["id"] for it in listed if "datasets-" in it["name"]}

        on, old = self._on, pins()
        on.expect(bool(old), "the catalogs have no pin")
        on.expect(self._run(on.rng, "free") is not None, "`dataset free` failed in a whole fabric")
        on.expect_within(_FREED_S, f"the pins {old} were dropped", lambda: not old & pins())

    def compare(self, name: str) -> None:
        """Reads every kept version, by a fetch and over HTTP."""
        on = self._on
        report = self._run(on.rng, "versions", name) or {"versions": []}
        listed = {(name, it["version"]) for it in report["versions"]}
        due = {it for it in set(self._ids) - self._doomed if it[0] == name}
        if name == _ROLLING:
            last = max((number for _, number in due | listed), default=0)
            due = {(name, number) for number in range(1, last + 1)[-_KEEP:]}
            on.expect(listed <= due, f"--keep has left {listed - due}")
        on.expect(bool(listed) and due <= listed, f"{name} has {listed}, and must have {due}")
        on.expect(not listed & self._retired, f"{listed & self._retired} came back")
        for version in sorted(listed):
            copy = Path(tempfile.mkdtemp(dir=self._folder))
            fetched = self._run(on.rng, "fetch", f"{name}@{version[1]}", str(copy))
            on.expect(bool(fetched), f"{version} is kept, and can't be fetched")
            self._saw(version, tree := _read(copy))
            for path, body in tree.items():
                address = f"/d/{name}/{version[1]}/{path}"
                status, got = on.probes.client.ask(on.rng.choice(on.peers), "GET", address)
                on.expect((status, got) == (200, body), f"{address}: {status}, {len(got)} bytes")


def _faults(on: Stage) -> None:
    on.sleep(3, 5)
    on.rage(on.peers)
    on.sleep(3, 5)
    with on.cut_off(on.minority()):
        on.sleep(*PAST_GIVING_UP_S)
    on.probes.recover()
    on.cut_power(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover()
    on.return_wiped(on.rng.choice(on.peers))
    on.probes.recover()


def _empty_caches(on: Stage) -> None:
    """A cache could hide what the holders lack."""
    on.fabric.stop(*on.peers)
    for file in [it for peer in on.peers for it in on.fabric.files(peer, "cache-*")]:
        file.unlink()
    on.fabric.start(*on.peers)


def _datasets(on: Stage) -> None:
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor() as pool:
        users = _Users(on, Path(folder))
        for rounds_left in reversed(range(_ROUNDS)):
            stop = threading.Event()
            working = [
                pool.submit(users.work, user, name, random.Random(on.rng.random()), stop)
                for user, name in enumerate([_RACED, _RACED, _ROLLING])
            ]
            try:
                _faults(on)
            finally:
                stop.set()
            for work in working:
                work.result()
            # A dead publisher stops all freeing for a while, so none dies in the earlier rounds.
            for _ in range(0 if rounds_left else 8):
                users.publish(0, _RACED, on.rng, seconds=0.02 * 50 ** on.rng.random())
            users.free()
            on.probes.recover(at_least_s=3)
            _empty_caches(on)
            on.probes.recover()
            users.compare(_RACED)
            users.compare(_ROLLING)
        on.fabric.note(f"commands that succeeded: {dict(Counter(users.done))}")
        on.expect("retire" in users.done, "no version was ever retired")


def _publish_over_loss(on: Stage, name: str, folder: Path) -> None:
    """Every copy of one chunk rots. `name` says what the operator does before the next version."""
    tree = {path: on.rng.randbytes(700_000) for path in ("harmed", "sound")}

    def run(*words: str) -> subprocess.CompletedProcess[bytes]:
        ran = on.fabric.run(on.peers[0], *words)
        on.fabric.note(f"{words}: {ran.returncode} {ran.stdout!r} {ran.stderr!r}")
        return ran

    def publish() -> subprocess.CompletedProcess[bytes]:
        (folder / "id").write_bytes(mark := on.rng.randbytes(16))
        tree["id"] = mark
        return run("dataset", "publish", name, str(folder))

    def read(version: int, path: str) -> int:
        address = f"/d/{name}/{version}/{path}"
        status, got = on.probes.client.ask(on.rng.choice(on.peers), "GET", address)
        on.expect(status != 200 or got == tree[path], f"{address} has other bytes")
        return status

    def lost() -> list[str]:
        on.expect(read(1, "harmed") != 404, f"a lost file of {name} is absent")
        return re.findall("[0-9a-f]{64}", run("lost-chunks").stdout.decode())

    _write(folder, tree)
    on.expect(publish().returncode == 0, f"{name}@1 was not published")
    # Rot in the last batch of a file would look like a torn write.
    on.probes.store(on.peers, 100)
    _empty_caches(on)
    on.probes.recover(at_least_s=3, settled=True)
    # Running holders could mend the first copies from the last.
    on.fabric.pause(*on.peers)
    for peer in on.peers:
        on.fabric.spoil(peer, tree["harmed"])
    on.fabric.resume(*on.peers)
    on.until("the chunk was named as lost", lambda: bool(lost()))
    if name == "accepted":
        on.expect(run("accept-loss", lost()[0]).returncode == 0, "the loss was not accepted")
    elif name == "banned":
        on.ask("PUT", f"/v1/takedowns/chunks/{lost()[0]}")
    with on.away(on.rng.choice(on.peers[1:])):
        second = publish()
    on.probes.recover()
    _empty_caches(on)
    on.probes.recover()
    if name == "banned":
        is_refused = second.returncode == 2 and b"harmed" in second.stderr
        on.expect(is_refused, f"a tree with a chunk that is taken down got {second}")
        on.expect((read(1, "sound"), read(2, "sound")) == (200, 404), "the refusal changed it")
    else:
        statuses = [read(1, "harmed"), *(read(2, path) for path in tree)]
        on.expect(not second.returncode and {*statuses} == {200}, f"{second} reads {statuses}")


def _lost_base(on: Stage) -> None:
    with tempfile.TemporaryDirectory() as folder:
        for name in ("ignored", "accepted", "banned"):
            _publish_over_loss(on, name, Path(folder, name))


AIMED: dict[str, Aimed] = {
    "datasets": Aimed(_datasets, peers=5, slots=64),
    "lost-base": Aimed(_lost_base, peers=5, slots=64, grace_s=600),
}
