"""Episodes of faults. Each begins in a whole fabric, and ends every fault that it starts.

They stay within the limits in docs/guarantees.md: an episode loses or rolls back at most one disk,
and then restarts no other peer.
"""

import itertools
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from .fabric import GRACE_S, Fabric
from .history import Cut, History
from .network import Router
from .probes import Probes

EPISODES = ("kill", "pause", "stop", "wipe", "rollback", "kill-all", "drain", "absence", "storm")
EPISODES_WITH_CUTS = ("minority", "one-way", "partial", "stale-quorum")

# A gateway retries for 10 s, so only a longer fault makes it choose between 503 and 504.
PAST_GIVING_UP_S = (10.5, 13)
# Slots start to move once the roster has rested for 2 s.
UNTIL_MOVES_S = 4


class Faults:
    """Draws victims and times from the seed."""

    def __init__(
        self, fabric: Fabric, router: Router | None, probes: Probes, history: History, seed: int
    ) -> None:
        self._fabric, self._router, self._probes, self._history = fabric, router, probes, history
        self._rng = random.Random(f"{seed}/faults")

    @property
    def _peers(self) -> list[int]:
        return self._fabric.peers

    def schedule(self, names: list[str]) -> Iterator[str]:
        """Gives the names in shuffled rounds, for ever."""
        while True:
            yield from self._rng.sample(names, len(names))

    def run(self, name: str) -> None:
        """Runs one episode."""
        self._fabric.note(f"episode {name}")
        self._sleep(0.3, 1.5)
        episode: Callable[[], None] = getattr(self, f"_{name.replace('-', '_')}")
        episode()

    def _kill(self) -> None:
        victims = self._some(len(self._peers) - 1)
        self._fabric.kill(*victims)
        self._sleep(*self._rng.choice([(0, 3), (0, 3), PAST_GIVING_UP_S]))
        self._fabric.start(*victims)

    def _pause(self) -> None:
        victims = self._some(len(self._peers) // 2)
        self._fabric.pause(*victims)
        self._sleep(*self._rng.choice([(2, 4), (5, 8)]))
        self._fabric.resume(*victims)

    def _stop(self) -> None:
        victims = self._some(self._rng.choice([1, len(self._peers)]))
        self._fabric.stop(*victims)
        self._sleep(0, 2)
        self._fabric.start(*victims)

    def _wipe(self) -> None:
        [victim] = self._some(1)
        self._fabric.kill(victim)
        self._fabric.wipe(victim)
        self._sleep(0, 2)
        self._fabric.start(victim)
        if self._rng.random() < 0.5:
            # It crashes again while it copies its slots.
            self._sleep(0.05, 0.6)
            self._fabric.kill(victim)
            self._fabric.start(victim)

    def _rollback(self) -> None:
        [victim] = self._some(1)
        self._copy_disk(victim)
        self._sleep(1, 3)
        self._rng.choice([self._fabric.kill, self._fabric.stop])(victim)
        self._fabric.roll_back(victim)
        self._fabric.start(victim)

    def _kill_all(self) -> None:
        self._fabric.kill(*self._peers)
        for peer in self._rng.sample(self._peers, len(self._peers)):
            self._sleep(0, 4 / len(self._peers))
            self._fabric.start(peer)

    def _drain(self) -> None:
        """Moves a peer's slots away and back, and kills some peer while they move."""
        [drained] = self._some(1)
        for order in ("drain", "undrain"):
            status = self._probes.client.order(drained, self._fabric.name(drained), order)
            self._fabric.note(f"{order} {drained}: {status}")
            self._sleep(0, 3)
            victim = self._rng.choice(self._peers)
            self._fabric.kill(victim)
            self._fabric.start(victim)
            self._probes.recover(at_least_s=UNTIL_MOVES_S)

    def _absence(self) -> None:
        """Keeps a peer away until its slots are being copied elsewhere, or have been."""
        [victim] = self._some(1)
        self._fabric.kill(victim)
        self._sleep(GRACE_S, GRACE_S + 6)
        if self._rng.random() < 0.5:
            self._fabric.wipe(victim)
        self._fabric.start(victim)
        self._probes.recover(at_least_s=UNTIL_MOVES_S)

    def _storm(self) -> None:
        """Overlaps kills, pauses and cuts, with no time to recover between them."""
        self._rage(self._peers)

    def _rage(self, victims: list[int]) -> None:
        undo: dict[int, Callable[[int], None]] = {}
        for _ in range(16):
            peer, draw = self._rng.choice(victims), self._rng.random()
            if self._router and draw < 0.25:
                self._cut_at_random()
            elif undo and (peer in undo or draw < 0.5):
                peer = self._rng.choice(list(undo))
                undo.pop(peer)(peer)
            elif draw < 0.8:
                self._fabric.kill(peer)
                undo[peer] = self._fabric.start
            else:
                self._fabric.pause(peer)
                undo[peer] = self._fabric.resume
            self._sleep(0, 0.6)
        self._cut([])
        for peer, action in undo.items():
            action(peer)

    def _minority(self) -> None:
        self._isolate(one_way=False)

    def _one_way(self) -> None:
        self._isolate(one_way=True)

    def _partial(self) -> None:
        self._cut_at_random()
        self._sleep(3, 9)
        self._cut([])

    def _stale_quorum(self) -> None:
        """Leaves two holders that both lack acknowledged writes: one cut off, one rolled back."""
        rolled, informed, away = self._rng.sample(self._hot_holders(), 3)
        self._copy_disk(rolled)
        with self._cut_off([away], one_way=False):
            self._sleep(2, 8)
            self._fabric.kill(rolled)
            self._fabric.pause(informed)
        self._fabric.roll_back(rolled)
        self._fabric.start(rolled)
        self._sleep(3, 8)
        self._fabric.resume(informed)

    def _isolate(self, *, one_way: bool) -> None:
        minority = self._some((len(self._peers) - 1) // 2)
        with self._cut_off(minority, one_way=one_way):
            self._sleep(3.2, 4)
            self._probes.minority_serves(minority)
            self._sleep(*self._rng.choice([(3, 4), PAST_GIVING_UP_S]))
            self._probes.majority_goes_on([peer for peer in self._peers if peer not in minority])
            self._probes.minority_serves(minority)

    @contextmanager
    def _cut_off(self, minority: list[int], *, one_way: bool) -> Iterator[None]:
        outward = [(a, b) for a in minority for b in self._peers if b not in minority]
        inward = [(b, a) for a, b in outward]
        pairs = self._rng.choice([outward, inward]) if one_way else outward + inward
        self._cut(pairs)
        start = time.monotonic()
        yield
        self._history.cuts.append(Cut(minority, start, time.monotonic(), pairs == outward))
        self._cut([])

    def _cut_at_random(self) -> None:
        pairs = list(itertools.permutations(self._peers, 2))
        cut = self._rng.sample(pairs, self._rng.randint(1, len(pairs) // 3))
        self._cut(cut, reset=self._rng.random() < 0.3)

    def _cut(self, pairs: list[tuple[int, int]], *, reset: bool = False) -> None:
        if self._router:
            self._router.cut(pairs, reset=reset)
            self._fabric.note(f"{'reset' if reset else 'cut'} {pairs}" if pairs else "heal")

    def _copy_disk(self, peer: int) -> None:
        """A copy from an orderly stop holds that stop's token, which must not work twice."""
        self._rng.choice([self._fabric.kill, self._fabric.stop])(peer)
        self._fabric.copy_disk(peer)
        self._fabric.start(peer)
        self._probes.recover()

    def _some(self, most: int) -> list[int]:
        """Picks up to `most` peers: the hottest list's holders first, whole sites first, or any."""
        order = self._rng.sample(self._peers, len(self._peers))
        aim, sites = self._rng.random(), self._fabric.sites
        if aim < 0.5:
            order = list(dict.fromkeys(self._hot_holders() + order))
        elif aim < 0.7:
            first = order[0]
            order.sort(key=lambda peer: (peer - first) % sites)
        return order[: self._rng.choice([most, self._rng.randint(1, most)])]

    def _hot_holders(self) -> list[int]:
        return self._probes.holders(self._peers[0], f"roles/{self._fabric.roles[0]}")

    def _sleep(self, least_s: float, most_s: float) -> None:
        time.sleep(self._rng.uniform(least_s, most_s))
