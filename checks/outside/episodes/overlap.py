"""Episodes in which every kind of fault overlaps the others."""

import itertools
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from ..network import Pair
from .stage import UNTIL_MOVES_S, Episode, Stage, between

_TURMOIL_S = 35
_AT_ONCE = 4
# What is not back by then may be waiting for an operator.
_PATIENCE_S = 20


class _Turmoil:
    """Each fault has one victim, and lasts while others come and go."""

    def __init__(self, on: Stage) -> None:
        self._on = on
        self._cuts: dict[int, list[Pair]] = {}
        self.faults: list[Callable[[int], AbstractContextManager[None]]] = [
            self._killed,
            self._silent,
            self._paused,
            self._cut_off,
            self._holed,
            self._full,
            self._dead_disk,
            self._moved,
        ]

    @contextmanager
    def rolled_back(self, peer: int) -> Iterator[None]:
        with self._killed(peer):
            self._on.fabric.roll_back(peer)
            yield

    @contextmanager
    def _killed(self, peer: int) -> Iterator[None]:
        self._on.fabric.kill(peer)
        yield
        if self._on.rng.random() < 0.3:
            self._on.readdress(peer)
        self._on.fabric.start(peer)

    @contextmanager
    def _silent(self, peer: int) -> Iterator[None]:
        with self._cut_off(peer):
            self._on.cut_power(peer)
            yield
        self._on.fabric.start(peer)

    @contextmanager
    def _paused(self, peer: int) -> Iterator[None]:
        self._on.fabric.pause(peer)
        yield
        self._on.fabric.resume(peer)

    def _cut_off(self, peer: int) -> AbstractContextManager[None]:
        return self._cut(peer, between([peer], self._on.others(peer)))

    def _holed(self, peer: int) -> AbstractContextManager[None]:
        pairs = between([peer], self._on.others(peer))
        return self._cut(peer, self._on.rng.sample(pairs, len(pairs) // 3))

    @contextmanager
    def _cut(self, peer: int, pairs: list[Pair]) -> Iterator[None]:
        self._cuts[peer] = pairs
        self._on.cut(list(itertools.chain(*self._cuts.values())))
        yield
        del self._cuts[peer]
        self._on.cut(list(itertools.chain(*self._cuts.values())))

    @contextmanager
    def _full(self, peer: int) -> Iterator[None]:
        self._on.fabric.note(f"fill {peer}")
        with self._on.fabric.disk(peer).full():
            yield
        self._on.fabric.note(f"make room on {peer}")

    @contextmanager
    def _dead_disk(self, peer: int) -> Iterator[None]:
        # A peer that can't even lock its folder does not start.
        self._on.until_answers(peer)
        self._on.fabric.note(f"fail the disk of {peer}")
        self._on.fabric.disk(peer).fail()
        yield
        with self._killed(peer):
            self._on.fabric.disk(peer).remount()

    @contextmanager
    def _moved(self, peer: int) -> Iterator[None]:
        self._on.readdress(peer)
        yield


def _turmoil(on: Stage, *, old_disk: bool = False) -> None:
    """Keeps up to four faults in force, each kind in turn, chiefly at a busy role's holders."""
    turmoil, holders = _Turmoil(on), on.hot_holders()
    old = on.rng.choice(holders) if old_disk else None
    if old is not None:
        on.snapshot(old)
    faults = itertools.cycle(on.rng.sample(turmoil.faults, len(turmoil.faults)))
    struck: dict[int, ExitStack] = {}
    start, pending = time.monotonic(), old
    rollback_at = start + on.rng.uniform(5, _TURMOIL_S - 10)
    while time.monotonic() < start + _TURMOIL_S:
        while len(struck) >= min(on.rng.randint(2, _AT_ONCE), len(on.peers)):
            struck.pop(on.rng.choice(list(struck))).close()
        victim = on.rng.choice([peer for peer in on.peers + holders if peer not in struck])
        fault = next(faults)
        if pending is not None and time.monotonic() > rollback_at:
            victim, fault, pending = pending, turmoil.rolled_back, None
            struck.pop(victim, ExitStack()).close()
        struck[victim] = ExitStack()
        struck[victim].enter_context(fault(victim))
        on.sleep(0.1, on.rng.choice([1, 2, 6]))
    for undo in struck.values():
        undo.close()
    if old is not None and not on.probes.is_well_within(_PATIENCE_S):
        # An old disk and a loss of power are documented to wait. Every other disk is back and
        # whole, so giving the old one up must lose nothing.
        on.insist(on.others(old)[0], old, "declare-lost")
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _old_turmoil(on: Stage) -> None:
    _turmoil(on, old_disk=True)


EPISODES: dict[str, Episode] = {"turmoil": _turmoil, "old-turmoil": _old_turmoil}
