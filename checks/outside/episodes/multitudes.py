"""More deleted roles than memory holds, and calls between two roles that pile up."""

import itertools
import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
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


class _User:
    """One thread's connections."""

    def __init__(self, on: Stage, rng: random.Random) -> None:
        self._on, self.rng, self.client = on, rng, Client(on.fabric, on.history)

    def call(self, method: str, key: str = "", /, **arguments: Any) -> Any:
        """Repeats a call through any peers until it is answered."""
        path, body = f"/v1/roles/{method}", json.dumps(arguments).encode()
        headers, end = {"Idempotency-Key": key}, time.monotonic() + RECOVERY_S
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
def _crowd(on: Stage, step: Callable[[_User, int], None], count: int = 0) -> Iterator[None]:
    """Has many users take numbered steps: `count` in all, or else as many as fit meanwhile."""
    numbers, stop = itertools.count(), threading.Event()

    def work(user: _User) -> None:
        with closing(user.client):
            for number in numbers:
                if number >= count if count else stop.is_set():
                    return
                step(user, number)

    with ThreadPoolExecutor(_USERS) as pool:
        users = [_User(on, random.Random(on.rng.random())) for _ in range(_USERS)]
        working = [pool.submit(work, user) for user in users]
        try:
            yield
        finally:
            stop.set()
        for done in working:
            done.result()


def _blackout(on: Stage) -> None:
    on.cut_power(*on.peers)
    on.fabric.start(*on.peers)
    on.probes.recover()


def _deleted_roles(on: Stage) -> None:
    """Roles are deleted while a peer's old disk has them alive. Then every key comes again."""
    answers: dict[tuple[int, str], Any] = {}

    def keyed(user: _User, n: int, method: str, key: str, **arguments: Any) -> None:
        got = user.call(f"list/gone-{n}/{method}", key, **arguments)
        first = answers.setdefault((n, key), got)
        on.expect(got == first, f"the key {key} of list/gone-{n} got {first}, and then {got}")

    def has(user: _User, n: int, *due: str) -> None:
        got = user.call(f"list/gone-{n}/read", **{"from": 0})["values"]
        on.expect(got == [*due], f"list/gone-{n} has {got}, and must have {due}")

    def create(user: _User, n: int) -> None:
        keyed(user, n, "append", "old", value="old")

    def delete(user: _User, n: int) -> None:
        keyed(user, n, "$delete", "end")

    def repeat(user: _User, n: int) -> None:
        create(user, n)
        has(user, n)
        if n % 10 == 0:
            keyed(user, n, "append", "new", value="new")

    def repeat_again(user: _User, n: int) -> None:
        user.rng.choice([create, delete])(user, n)
        has(user, n, *["new"] * (n % 10 == 0))

    on.restart_with(f"--memory-mib={_MEMORY_MIB}", on.peers)
    old, wiped = on.rng.sample(on.peers, 2)
    with _crowd(on, create, _DELETED // 20):
        pass
    on.copy_disk(old)

    def live_and_die(user: _User, n: int) -> None:
        create(user, n)
        delete(user, n)

    with _crowd(on, live_and_die, _DELETED):
        on.rage(on.peers)
    on.probes.recover(at_least_s=40)
    sizes = [sum(it.stat().st_size for it in on.fabric.files(p, "shelves-*")) for p in on.peers]
    on.fabric.note(f"the shelves have {sizes} bytes")
    on.expect(all(sizes), f"some peer paged no role out: {sizes}")
    with _crowd(on, repeat, _DELETED):
        on.sleep(1, 2)
        on.return_rolled_back(old)
        on.probes.recover()
        on.rage(on.peers)
    on.probes.recover()
    on.return_wiped(wiped)
    on.probes.recover()
    _blackout(on)
    # The two that are left have both had to learn of the deletions again.
    with _crowd(on, repeat_again, _DELETED):
        on.fabric.kill(*on.others(old, wiped))
    on.fabric.start(*on.others(old, wiped))


def _batches(on: Stage) -> None:
    """Calls pile up between two pairs of roles, whose owners fail. Each reply is a running sum."""
    courier, paid = on.fabric.couriers[0], list[tuple[int, int]]()

    def step(user: _User, n: int) -> None:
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
    with _crowd(on, step):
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
        _blackout(on)
    before = 0
    for total, money in sorted(paid):
        on.expect(total == before + money, f"paying {money} took the sum from {before} to {total}")
        before = total
    total = on.ask("POST", "/v1/roles/purse/used/add", b'{"money": 0}')
    on.expect(0 < total == before, f"the purse has {total}, and its last reply was {before}")
    called = values(called_by(courier))
    on.expect(called == values(courier)[: len(called)], f"the calls of {courier} are out of order")
    on.fabric.note(f"{len(paid)} payments, and {len(called)} calls of {courier}")


AIMED: dict[str, Aimed] = {
    "deleted-roles": Aimed(_deleted_roles, peers=3, slots=64, grace_s=600),
    "batches": Aimed(_batches, peers=5, slots=64, wan=True, needs="couriers"),
}
