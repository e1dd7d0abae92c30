"""More deleted roles than memory holds, calls between two roles that pile up, and a flood."""

import itertools
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import partial
from typing import Any

from ..client import Client
from ..judge.couriers import called_by
from ..judge.views import RECOVERY_S
from ..probes import StuckError
from .stage import Aimed, Stage

# Deleted roles may take a twentieth of this, and each takes over 400 bytes.
_MEMORY_MIB = 32
_DELETED = 6000
_USERS = 48
_FLOOD = 400


class User:
    """One thread's connections."""

    def __init__(self, on: Stage, rng: random.Random) -> None:
        self._on, self.rng, self.client = on, rng, Client(on.fabric, on.history)
        self.token = on.fabric.token

    def call(self, method: str, key: str = "", /, **arguments: Any) -> Any:
        """Repeats a call through any peers until it is answered."""
        path, body = f"/v1/roles/{method}", json.dumps(arguments).encode()
        headers = {"Idempotency-Key": key, "Authorization": f"Bearer {self.token}"}
        end = time.monotonic() + RECOVERY_S
        while True:
            peer = self.rng.choice(self._on.peers)
            status, _, answer = self.client.exchange(peer, "POST", path, body, headers)
            if status == 200:
                return json.loads(answer)
            if (status > 0 and status not in (503, 504)) or time.monotonic() > end:
                self._on.history.surprises.append(f"{method}, key {key}: {status} {answer!r}")
                raise StuckError
            time.sleep(0.1)


@contextmanager
def crowd(on: Stage, step: Callable[[User, int], None], count: int = 0) -> Iterator[None]:
    """Has many users take numbered steps: `count` in all, or else as many as fit meanwhile."""
    numbers, stop = itertools.count(), threading.Event()

    def work(user: User) -> None:
        with closing(user.client):
            for number in numbers:
                if number >= count if count else stop.is_set():
                    return
                step(user, number)

    with ThreadPoolExecutor(_USERS) as pool:
        users = [User(on, random.Random(on.rng.random())) for _ in range(_USERS)]
        working = [pool.submit(work, user) for user in users]
        try:
            yield
        finally:
            stop.set()
        for done in working:
            done.result()


def blackout(on: Stage) -> None:
    on.cut_power(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover()


def _harm_shelves(on: Stage) -> None:
    """Deletes one running peer's shelves, and overwrites the others'."""
    bereft = on.rng.choice(on.peers)
    for peer in on.peers:
        for file in on.fabric.files(peer, "shelves-*"):
            if peer == bereft:
                file.unlink()
                continue
            with file.open("r+b", buffering=0) as disk:
                disk.write(on.rng.randbytes(file.stat().st_size))


def _deleted_roles(on: Stage, *, bad_shelves: bool = False) -> None:
    """Roles are deleted while a peer's old disk has them alive. Then every key comes again."""
    answers: dict[tuple[int, str], Any] = {}

    def keyed(user: User, n: int, method: str, key: str, **arguments: Any) -> None:
        got = user.call(f"list/gone-{n}/{method}", key, **arguments)
        first = answers.setdefault((n, key), got)
        on.expect(got == first, f"the key {key} of list/gone-{n} got {first}, and then {got}")

    def has(user: User, n: int, *due: str) -> None:
        got = user.call(f"list/gone-{n}/read", **{"from": 0})["values"]
        on.expect(got == [*due], f"list/gone-{n} has {got}, and must have {due}")

    def create(user: User, n: int) -> None:
        keyed(user, n, "append", "old", value="old")

    def delete(user: User, n: int) -> None:
        keyed(user, n, "$delete", "end")

    def repeat(user: User, n: int) -> None:
        create(user, n)
        has(user, n)
        if n % 10 == 0:
            keyed(user, n, "append", "new", value="new")

    def repeat_again(user: User, n: int) -> None:
        user.rng.choice([create, delete])(user, n)
        has(user, n, *["new"] * (n % 10 == 0))

    on.restart_with(f"--memory-mib={_MEMORY_MIB}", on.peers)
    old, wiped = on.rng.sample(on.peers, 2)
    with crowd(on, create, _DELETED // 20):
        pass
    on.copy_disk(old)

    def live_and_die(user: User, n: int) -> None:
        create(user, n)
        delete(user, n)

    with crowd(on, live_and_die, _DELETED):
        on.rage(on.peers)
    on.probes.recover(at_least_s=40)
    sizes = [sum(it.stat().st_size for it in on.fabric.files(p, "shelves-*")) for p in on.peers]
    on.fabric.note(f"the shelves have {sizes} bytes")
    on.expect(all(sizes), f"some peer paged no role out: {sizes}")
    if bad_shelves:
        starts = [on.fabric.starts(peer) for peer in on.peers]
        _harm_shelves(on)
        with crowd(on, repeat, _DELETED):
            pass
        on.probes.recover()
        on.expect(starts == [on.fabric.starts(it) for it in on.peers], "a bad shelf cost a start")
        blackout(on)
        with crowd(on, repeat_again, _DELETED):
            return
    with crowd(on, repeat, _DELETED):
        on.sleep(1, 2)
        on.return_rolled_back(old)
        on.probes.recover()
        on.rage(on.peers)
    on.probes.recover()
    on.return_wiped(wiped)
    on.probes.recover()
    blackout(on)
    # The two that are left have both had to learn of the deletions again.
    with crowd(on, repeat_again, _DELETED):
        on.fabric.kill(*on.others(old, wiped))
    on.fabric.start(*on.others(old, wiped))


def _batches(on: Stage) -> None:
    """Calls pile up between two pairs of roles, whose owners fail. Each reply is a running sum."""
    courier, paid = on.fabric.couriers[0], list[tuple[int, int]]()

    def step(user: User, n: int) -> None:
        if n % 4:
            paid.append((user.call("till/busy/pay", f"pay-{n}", money=n), n))
        else:
            user.client.append(user.rng.choice(on.peers), courier, f"batch-{n}", keyed=True)
        time.sleep(0.1)

    def values(role: str) -> list[str]:
        found: list[str] = []
        path = f"/v1/roles/{role}/read"
        while page := on.ask("POST", path, b'{"from": %d}' % len(found))["values"]:
            found += page
        return found

    pairs = [("till/busy", "purse/used"), (courier, called_by(courier))]
    with crowd(on, step):
        for pair, side in itertools.product(pairs * 2, range(2)):
            on.sleep(0.5, 1)
            owner = on.probes.holders(on.peers[0], f"roles/{pair[side]}")[0]
            on.ask("POST", f"/v1/roles/{pair[1]}/$suspend", b"{}")
            on.sleep(1, 1.5)
            on.ask("POST", f"/v1/roles/{pair[1]}/$resume", b"{}")
            on.sleep(0, 0.8)
            with on.away(owner):
                on.sleep(2, 5)
            on.probes.recover()
        on.rage(on.peers)
        on.probes.recover()
        blackout(on)
    before = 0
    for total, money in sorted(paid):
        on.expect(total == before + money, f"paying {money} took the sum from {before} to {total}")
        before = total
    total = on.ask("POST", "/v1/roles/purse/used/add", b'{"money": 0}')
    on.expect(0 < total == before, f"the purse has {total}, and its last reply was {before}")
    called = values(called_by(courier))
    on.expect(called == values(courier)[: len(called)], f"the calls of {courier} are out of order")
    on.fabric.note(f"{len(paid)} payments, and {len(called)} calls of {courier}")


def _flood(on: Stage) -> None:
    """One client floods a gateway whose line is narrow, and another stores one chunk at a time."""
    assert on.router
    gateway, end = on.rng.choice(on.peers), time.monotonic() + 30

    def store(subnet: int) -> list[int]:
        statuses = []
        with closing(Client(on.fabric, on.history)) as client:
            client.come_from(f"198.18.{subnet}.1")
            while time.monotonic() < end:
                body = on.rng.randbytes(16_000)
                statuses.append(client.exchange(gateway, "POST", "/v1/chunks", body, {})[0])
                time.sleep(0.5)
        return statuses

    with on.router.narrowed_to_peers(gateway, "20mbit"), ThreadPoolExecutor(_FLOOD + 1) as pool:
        modest, *others = pool.map(store, [0] + [1] * _FLOOD)
    flood = Counter(itertools.chain(*others))
    on.fabric.note(said := f"a modest client got {Counter(modest)}, and a flood {flood}")
    # This also fails if the flood was too small to be refused.
    on.expect(1 - modest.count(201) / len(modest) < flood[503] / flood.total() / 4, said)


AIMED: dict[str, Aimed] = {
    "flood": Aimed(_flood, peers=3, slots=64, grace_s=600),
    "deleted-roles": Aimed(_deleted_roles, peers=3, slots=64, grace_s=600),
    "bad-shelves": Aimed(partial(_deleted_roles, bad_shelves=True), peers=3, slots=64, grace_s=600),
    "batches": Aimed(_batches, peers=5, slots=64, wan=True, needs="couriers"),
}
