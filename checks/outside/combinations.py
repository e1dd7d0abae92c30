"""Episodes in which faults overlap each other, changes of the roster, or a crowd of clients."""

import time
from collections.abc import Callable

from . import faults
from .fabric import GRACE_S, Fabric
from .faults import UNTIL_MOVES_S, Faults
from .history import History
from .judge.views import RECOVERY_S
from .load import Load
from .network import Router
from .probes import Probes, StuckError

EPISODES = (
    *faults.EPISODES,
    *("replace", "twin", "deposed", "broken-stops", "catch-up"),
    *("rot", "torn-copy", "moved-rollback", "refusals", "overload"),
)
EPISODES_WITH_CUTS = (*faults.EPISODES_WITH_CUTS, "exile", "cut-stop")


class Combinations(Faults):
    """Adds to the simple episodes, and keeps to the same limits."""

    def __init__(
        self,
        fabric: Fabric,
        router: Router | None,
        probes: Probes,
        load: Load,
        history: History,
        seed: int,
    ) -> None:
        super().__init__(fabric, router, probes, history, seed)
        self._load = load

    def _replace(self) -> None:
        """One peer joins and another is removed, dead or alive, each in a storm."""
        [leaver] = self._some(1)
        joiner = self._fabric.join()
        self._sleep(0, 3)
        self._rage(self._peers)
        self._probes.recover()
        if dead := self._rng.random() < 0.3:
            self._fabric.kill(leaver)
        self._order(joiner, leaver, "remove")
        self._sleep(0, 2)
        self._rage([peer for peer in self._peers if peer != leaver])
        if dead:
            # Restarts while a peer is dead are documented to make views and slots wait for it.
            # Every other disk is whole, so giving it up must lose nothing.
            self._until("the joiner answered", self._answers(joiner))
            self._order(joiner, leaver, "declare-lost")
        else:
            self._until(f"peer {leaver} left", lambda: leaver in self._fabric.exited())
        self._fabric.forget(leaver)
        self._probes.recover(at_least_s=UNTIL_MOVES_S)

    def _twin(self) -> None:
        """Wakes a paused owner while a second process, at another address, has its name."""
        owner = self._hot_holders()[0]
        self._fabric.pause(owner)
        self._sleep(0.1, 1)
        twin = self._fabric.start_twin(owner, empty=self._rng.random() < 0.3)
        self._sleep(7, 11)
        self._fabric.resume(owner)
        self._until("one twin ended", lambda: bool({owner, twin} & set(self._fabric.exited())))
        self._fabric.forget(owner if owner in self._fabric.exited() else twin)

    def _deposed(self) -> None:
        """Wakes an owner that was replaced, just as the holders that know so pause or die."""
        owner, *others = self._hot_holders()
        self._fabric.pause(owner)
        self._sleep(6.5, 9)
        paused = self._rng.sample(others, self._rng.randint(0, 1))
        killed = [peer for peer in others if peer not in paused]
        self._fabric.pause(*paused)
        self._fabric.kill(*killed)
        self._fabric.resume(owner)
        self._fabric.start(*killed)
        self._sleep(1, 3)
        self._fabric.resume(*paused)

    def _broken_stops(self) -> None:
        """Kills peers in the middle of orderly stops, and stops them as soon as they serve."""
        for _ in range(6):
            stopping, other = self._rng.sample(self._peers, 2)
            self._until("it answered", self._answers(stopping))
            self._fabric.begin_stop(stopping)
            self._sleep(0, self._rng.choice([0.01, 0.1]))
            self._fabric.kill(other)
            self._fabric.end_stop(stopping, kill=self._rng.random() < 0.5)
            self._fabric.start(stopping, other)
            self._sleep(0, 1)

    def _catch_up(self) -> None:
        """Kills a holder that is catching up, or those that it copies from, again and again."""
        holders = self._hot_holders()
        behind = self._rng.choice(holders)
        self._fabric.kill(behind)
        self._sleep(3, 6)
        self._fabric.start(behind)
        for _ in range(8):
            self._sleep(0.02, 0.5)
            victims = self._rng.sample(holders, self._rng.randint(1, 2))
            self._fabric.kill(*victims)
            self._fabric.start(*victims)

    def _rot(self) -> None:
        """Flips bits on one disk, under a running peer or before it starts."""
        [victim] = self._some(1)
        for running in self._rng.sample([True, False, False], 3):
            if running:
                self._fabric.rot(victim, self._rng)
                self._probes.read_some(victim, "one-holder-rotten")
            self._rng.choice([self._fabric.kill, self._fabric.stop])(victim)
            if not running:
                self._fabric.rot(victim, self._rng)
            self._fabric.start(victim)
            self._probes.recover()
            self._probes.read_some(victim, "one-holder-rotten")
        # Rot that nobody has read may stay for a week, and a later episode would add a second loss.
        self._fabric.kill(victim)
        self._fabric.wipe(victim)
        self._fabric.start(victim)

    def _torn_copy(self) -> None:
        """Rolls back, twice, to a copy taken while the peer ran, or was stopping in order."""
        [victim] = self._some(1)
        if self._rng.random() < 0.4:
            self._fabric.copy_disk(victim)
        else:
            self._fabric.begin_stop(victim)
            self._sleep(0, self._rng.choice([0.005, 0.05]))
            self._fabric.pause(victim)
            self._fabric.copy_disk(victim)
            self._fabric.end_stop(victim)
            self._fabric.start(victim)
        for _ in range(2):
            self._probes.recover()
            self._sleep(0.5, 2)
            self._return_rolled_back(victim)

    def _moved_rollback(self) -> None:
        """Rolls a peer back to before its slots left it, while they are coming back."""
        [victim] = self._some(1)
        self._copy_disk(victim)
        self._order(victim, victim, "drain")
        self._probes.recover(at_least_s=UNTIL_MOVES_S)
        self._order(victim, victim, "undrain")
        self._sleep(0, UNTIL_MOVES_S)
        self._return_rolled_back(victim)
        self._probes.recover(at_least_s=UNTIL_MOVES_S)

    def _refusals(self) -> None:
        """A crowd waits for a majority, which returns just as the gateways give up."""
        gateways = self._some((len(self._peers) - 1) // 2)
        away = [peer for peer in self._peers if peer not in gateways]
        fault, undo = self._rng.choice(
            [(self._fabric.kill, self._fabric.start), (self._fabric.pause, self._fabric.resume)]
        )
        fault(*away)
        self._sleep(0, 3.5)
        with self._load.crowd(gateways, spread_s=2):
            self._sleep(10.5, 11.5)
            undo(*away)
            self._sleep(0.5, 1)

    def _overload(self) -> None:
        """A crowd sends 450 MB at once, while the busiest list's holders have little CPU."""
        gateway = self._rng.choice(self._peers)
        starved = [peer for peer in self._hot_holders() if peer != gateway]
        with (
            self._fabric.starve(*starved),
            self._load.crowd([gateway], spread_s=1, padding=900_000),
        ):
            self._sleep(8, 10)

    def _exile(self) -> None:
        """Cuts an owner off until its slots have been copied elsewhere, and lets it back."""
        owner = self._hot_holders()[0]
        with self._cut_off([owner], one_way=self._rng.random() < 0.3):
            self._sleep(GRACE_S + 6, GRACE_S + 10)
        self._probes.recover(at_least_s=UNTIL_MOVES_S)

    def _cut_stop(self) -> None:
        """A minority stops in order and starts again, all behind a cut."""
        minority = self._some((len(self._peers) - 1) // 2)
        with self._cut_off(minority, one_way=self._rng.random() < 0.5):
            self._sleep(0, 2)
            self._fabric.stop(*minority)
            self._fabric.start(*minority)
            self._sleep(5, 8)

    def _return_rolled_back(self, peer: int) -> None:
        self._rng.choice([self._fabric.kill, self._fabric.stop])(peer)
        self._fabric.roll_back(peer)
        self._fabric.start(peer)

    def _order(self, through: int, about: int, order: str) -> None:
        status = self._probes.client.order(through, self._fabric.name(about), order)
        self._fabric.note(f"{order} {about}: {status}")

    def _answers(self, peer: int) -> Callable[[], bool]:
        return lambda: bool(self._probes.client.look(peer, "status"))

    def _until(self, what: str, happened: Callable[[], bool]) -> None:
        end = time.monotonic() + RECOVERY_S
        while not happened():
            if time.monotonic() > end:
                self._history.crashes.append(f"{RECOVERY_S} s passed, and not yet: {what}")
                raise StuckError
            time.sleep(0.05)
