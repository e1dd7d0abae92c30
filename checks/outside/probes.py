"""Waits for recovery, and makes the requests that some promise says must succeed."""

import random
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, closing
from typing import Any, TypeVar

from . import native
from .client import PATIENT_S, Client
from .fabric import Fabric
from .history import History, Request, Survey
from .judge.couriers import called_by, rung_by, sent_by
from .judge.lifetimes import fates
from .judge.views import RECOVERY_S

_SEEDED_CHUNKS = 40
_ECHO_S = 10
_PROOF = 5
_READERS = 24
_HASTY_S = 2
_Item = TypeVar("_Item")


class StuckError(Exception):
    """The fabric did not recover, so that more faults would leave the promises' limits."""


class Probes:
    """Runs on the main thread, between and during faults."""

    def __init__(self, fabric: Fabric, history: History, seed: int) -> None:
        self.client = Client(fabric, history)
        self._fabric, self._history = fabric, history
        self._rng = random.Random(f"{seed}/probes")
        self._seeded: list[str] = []
        self._keyed: list[Request] = []

    def recover(self, at_least_s: float = 0, *, settled: bool = False) -> None:
        """Waits until all peers are whole and agree, and then writes to every list.

        A chunk's third copy may take 20 s more, and is waited for only if all must be `settled`.
        """
        since = time.monotonic()
        while True:
            views, unwell = self._survey(settled=settled)
            now = time.monotonic()
            self._history.surveys.append(Survey(since, now, views, unwell))
            well = not unwell and len(set(views)) == 1
            if well and now - since >= at_least_s:
                break
            if self._fabric.exited() or (not well and now - since > RECOVERY_S):
                raise StuckError
            time.sleep(0.25)
        self._fabric.note(f"recovered after {now - since:.1f} s, in view {views[0]}")
        self.write(self._fabric.peers, self._fabric.roles + self._fabric.couriers, "recovery")
        self._repeat_keys()

    def is_well_within(self, seconds: float) -> bool:
        """Waits for recovery where none is promised."""
        end = time.monotonic() + seconds
        while (unwell := self._survey()[1]) and time.monotonic() < end:
            time.sleep(0.25)
        return not unwell

    def recent_chunks(self, count: int) -> list[str]:
        """Returns the names of the last chunks that were acknowledged."""
        return [put.target for put in self._history.of("put") if put.ok and not put.file][-count:]

    def readiness(self, peer: int) -> Callable[[], bool]:
        """Returns a test of whether a peer says that it is ready."""
        return lambda: bool(self.client.look(peer, "status").get("ready"))

    def until_moving(self, peer: int) -> None:
        """Waits a while for a view in which slots move. Tiny fabrics may have no such view."""
        end = time.monotonic() + 8
        while time.monotonic() < end:
            if moving := self.client.look(peer, "status").get("slots", {}).get("moving"):
                self._fabric.note(f"{moving} slots are moving")
                return
            time.sleep(0.01)

    def seed_chunks(self) -> None:
        """Stores chunks while all is well, so that each of their holders has them."""
        for _ in range(_SEEDED_CHUNKS):
            peer = self._rng.choice(self._fabric.peers)
            request = self.client.put(peer, self._rng.randbytes(100), "recovery")
            if request.ok:
                self._seeded.append(request.target)

    def holders(self, peer: int, subject: str) -> list[int]:
        """Asks a peer who holds a role or chunk. A role's owner comes first."""
        answer = self.client.look(peer, subject)
        names = sorted(answer.get("holders", []), key=lambda name: name != answer.get("owner"))
        return [self._fabric.number(name) for name in names]

    def minority_serves(self, minority: list[int]) -> None:
        """Reads, through the minority, chunks that some peer of it holds."""
        for name in self._rng.sample(self._seeded, min(10, len(self._seeded))):
            peer = self._rng.choice(minority)
            if set(self.holders(peer, f"chunks/{name}")) & set(minority):
                self.client.get(peer, name, "minority-serves")

    def majority_goes_on(self, majority: list[int]) -> None:
        """Writes to each list that has two holders among the majority, and natively to a few."""
        roles = self._held_by(majority)
        with self._natively(majority, roles[:2], "majority-goes-on"):
            self.write(majority, roles, "majority-goes-on")

    def tempting(self, minority: list[int]) -> AbstractContextManager[None]:
        """Has native clients behind the cut try the lists that have a quorum there."""
        return self._natively(minority, self._held_by(minority)[:4], "")

    def read_back(self, peers: list[int], promise: str) -> None:
        """Reads every list in full, every acknowledged chunk, and every refused one."""
        self.client.close()
        # Each failure may take 10 s, and a few are proof enough.
        unread: list[str] = []

        def read_list(client: Client, role: str) -> None:
            if len(unread) >= _PROOF:
                return
            if (values := self._whole(client, peers, role, promise, "read")) is None:
                unread.append(role)
            else:
                self._history.final[role] = values

        self._side_by_side(
            read_list, sorted({r.target for r in self._history.of("append", "read")})
        )
        carried: set[str] = set()
        for courier in self._fabric.couriers:
            carried.update(due := self._history.final.get(courier, []))
            for role in (sent_by(courier), rung_by(courier), called_by(courier)):
                self._history.echoes[role] = self._echoes(peers, role, len(due), promise)
        # A courier that took a value owes its chunk, whatever the caller was told.
        owed = {append.chunk for append in self._history.of("append") if append.value in carried}
        puts = [p for p in self._history.of("put") if p.target and (p.ok or p.refused or p.chunk)]
        failed: list[Request] = []

        def read_chunk(client: Client, put: Request) -> None:
            if len(failed) < _PROOF:
                why = promise * (put.ok or put.target in owed)
                get = client.get(self._rng.choice(peers), put.target, why, file=put.file)
                if get.status not in (200, 404):
                    failed.append(get)

        self._side_by_side(read_chunk, puts)

    def read_back_deletions(self, bodies: dict[str, bytes]) -> None:
        """Requires of each pinned chunk whose fate is certain that it reads so, or is erased."""
        due, peers, end = fates(self._history), self._fabric.peers, time.monotonic() + RECOVERY_S

        def await_true(what: str, happened: Callable[[], bool]) -> None:
            while not happened():
                if time.monotonic() > end:
                    self._history.undeleted.append(f"{RECOVERY_S} s passed, and not yet: {what}")
                    return
                time.sleep(0.5)

        def read(client: Client, name: str) -> None:
            peer, kind = self._rng.choice(peers), "fetch-cached" if due[name] == 410 else "fetch"
            if due[name] == 200:
                client.act(kind, peer, name, owed="kept")
            else:
                what = f"peer {peer} answered for {name} with {due[name]}"
                await_true(what, lambda: client.act(kind, peer, name).status == due[name])

        def search(_: Client, peer: int) -> None:
            erased = [bodies[name] for name in due if due[name] == 410]
            what = f"peer {peer} had erased what was taken down"
            await_true(what, lambda: not self._fabric.has(peer, *erased))

        self._side_by_side(read, list(due))
        self._side_by_side(search, peers)

    def store(self, peers: list[int], count: int = _READERS) -> list[str]:
        """Stores small chunks side by side, and returns the names of those that were taken."""
        puts: list[Request] = []

        def put(client: Client, data: bytes) -> None:
            puts.append(client.put(self._rng.choice(peers), data))

        self._side_by_side(put, [self._rng.randbytes(100) for _ in range(count)], _HASTY_S)
        return [put.target for put in puts if put.ok]

    def touch(self, peers: list[int], roles: list[str]) -> None:
        """Appends to lists side by side. Any of the calls may fail."""

        def append(client: Client, role: str) -> None:
            client.append(self._rng.choice(peers), role, self._rng.randbytes(12).hex(), keyed=False)

        self._side_by_side(append, roles, _HASTY_S)

    def glance(self, peers: list[int], names: list[str]) -> None:
        """Reads chunks that may be out of reach, but never absent."""

        def get(client: Client, name: str) -> None:
            client.get(self._rng.choice(peers), name)

        self._side_by_side(get, names, _HASTY_S)

    def awaited(self) -> set[str]:
        """Returns the names of the peers that some peer's views or slots wait for."""
        statuses = filter(None, (self.client.look(peer, "status") for peer in self._fabric.peers))
        return {
            name
            for status in statuses
            for names in (status["view_waits_for"], *(it["waits_for"] for it in status["waiting"]))
            for name in names
        }

    def read_some(self, peer: int, promise: str) -> None:
        """Reads, through one peer, some hundreds of the chunks and files that were acknowledged."""
        puts = [put for put in self._history.of("put") if put.ok and put.target]
        for put in self._rng.sample(puts, min(300, len(puts))):
            if not self.client.get(peer, put.target, promise, file=put.file).ok:
                return

    def write(self, peers: list[int], roles: Iterable[str], promise: str) -> None:
        """Appends to each role through one of these peers, up to the first failure."""
        for role in roles:
            peer, value = self._rng.choice(peers), self._rng.randbytes(12).hex()
            if not self.client.append(peer, role, value, keyed=False, owed=promise).ok:
                return

    def _survey(self, *, settled: bool = False) -> tuple[list[int | None], list[str]]:
        """Returns each peer's view, and what ails any of them."""
        self.client.close()
        peers = self._fabric.peers
        statuses = [self.client.look(peer, "status") for peer in peers]
        unwell = [
            f"peer {peer}: {ailment}"
            for peer, status in zip(peers, statuses, strict=True)
            if (
                ailment := _ailment(status, len(statuses)) or self._complaint(peer, settled=settled)
            )
        ]
        return [status.get("view") for status in statuses], unwell

    def _complaint(self, peer: int, *, settled: bool) -> str:
        health = self.client.look(peer, "health")
        causes = {trouble["cause"] for trouble in health.get("troubles", [])}
        if health.get("condition") == "healthy" or (causes == {"undelivered"} and not settled):
            return ""
        return f"its verdict is {health}"

    def _repeat_keys(self) -> None:
        """Sends calls from before earlier episodes again, and their keys with another value."""
        for old in self._rng.sample(self._keyed, min(8, len(self._keyed))):
            peer, role = self._rng.choice(self._fabric.peers), old.target
            self.client.append(peer, role, old.value, keyed=True, retry=True, owed="recovery")
            self.client.trespass(
                peer, f"/v1/roles/{role}/append", {"Idempotency-Key": old.value}, 422
            )
        for role in self._fabric.roles[:4] + self._fabric.couriers[:1]:
            peer, value = self._rng.choice(self._fabric.peers), self._rng.randbytes(12).hex()
            if (new := self.client.append(peer, role, value, keyed=True, owed="recovery")).ok:
                self._keyed.append(new)

    def _side_by_side(
        self, job: Callable[[Client, _Item], None], items: list[_Item], patience: float = PATIENT_S
    ) -> None:
        def share(first: int) -> None:
            with closing(Client(self._fabric, self._history, patience)) as client:
                for item in items[first::_READERS]:
                    job(client, item)

        with ThreadPoolExecutor(_READERS) as pool:
            list(pool.map(share, range(_READERS)))

    def _held_by(self, side: list[int]) -> list[str]:
        return [
            role
            for role in self._fabric.roles
            if len(set(self.holders(side[0], f"roles/{role}")) & set(side)) >= 2
        ]

    def _natively(
        self, side: list[int], roles: list[str], promise: str
    ) -> AbstractContextManager[None]:
        appends = [
            Request("append", self._rng.choice(side), 0, target=role, owed=promise)
            for role in roles
        ]
        for append in appends:
            append.value = self._rng.randbytes(12).hex()
        return native.appending(self._fabric, self._history, appends)

    def _whole(
        self, client: Client, peers: list[int], role: str, promise: str, kind: str
    ) -> list[str] | None:
        values: list[str] = []
        peer = self._rng.choice(peers)
        while (read := client.read(peer, role, len(values), promise, kind)).ok:
            values += read.answer["values"]
            if len(values) >= read.answer["length"] or not read.answer["values"]:
                return values
        return None

    def _echoes(self, peers: list[int], role: str, due: int, promise: str) -> list[str]:
        """Gives the last messages and timers time to arrive."""
        end = time.monotonic() + _ECHO_S
        while len(values := self._whole(self.client, peers, role, promise, "echo") or []) < due:
            if time.monotonic() > end:
                break
            time.sleep(0.5)
        return values


def _ailment(status: dict[str, Any], peers: int) -> str:
    if not status:
        return "no answer"
    behind = {kind: n for kind, n in status["slots"].items() if n and kind != "trusted"}
    everyone = status["peers_up"] == status["peers"] == peers
    whole = everyone and not behind and not status["chunks"]["wanted"]
    if status["ready"] and status["majority"] and whole and not status["roles_activating"]:
        return ""
    shown = (
        "ready",
        "majority",
        "peers",
        "peers_up",
        "roles_activating",
        "view_waits_for",
        "waiting",
    )
    return str(
        {key: status[key] for key in shown} | behind | {"wanted": status["chunks"]["wanted"]}
    )
