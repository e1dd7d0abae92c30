"""What episodes act on, and the steps that several of them share."""

import itertools
import json
import math
import random
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from typing import Any

from ..fabric import GRACE_S, Fabric
from ..history import Cut, History, Spell
from ..judge.views import RECOVERY_S
from ..load import Load
from ..network import Pair, Router
from ..probes import Probes, StuckError

# A gateway retries for 10 s, so only a longer fault makes it choose between 503 and 504.
PAST_GIVING_UP_S = (10.5, 13)
# Slots start to move once the roster has rested for 2 s.
UNTIL_MOVES_S = 4
# The calls by which a running peer reads its files.
_READS = "pread64,preadv2"
# A missing copy is named within 10 s, and nothing replaces it in the first 15.
_UNHEALTHY_S = (10, 15)


def between(these: Iterable[int], those: Iterable[int]) -> list[Pair]:
    """Returns the pairs of a cut that goes both ways."""
    outward = list(itertools.product(these, those))
    return outward + [(b, a) for a, b in outward]


@contextmanager
def _spell(spells: list[Spell], why: str, gateways: list[int]) -> Iterator[None]:
    start = time.monotonic()
    yield
    spells.append(Spell(why, gateways, start, time.monotonic()))


@dataclass
class Stage:
    """Draws victims and times from the seed."""

    fabric: Fabric
    router: Router | None
    probes: Probes
    load: Load
    history: History
    rng: random.Random

    @property
    def peers(self) -> list[int]:
        """The peers that belong to the fabric now."""
        return self.fabric.peers

    def others(self, *peers: int) -> list[int]:
        """Returns all peers but these."""
        return [peer for peer in self.peers if peer not in peers]

    def some(self, most: int) -> list[int]:
        """Picks up to `most` peers: a busy role's holders first, whole sites first, or any."""
        order = self.rng.sample(self.peers, len(self.peers))
        aim, sites = self.rng.random(), self.fabric.sites
        if aim < 0.5:
            order = list(dict.fromkeys(self.hot_holders() + order))
        elif aim < 0.7:
            first = order[0]
            order.sort(key=lambda peer: (peer - first) % sites)
        return order[: self.rng.choice([most, self.rng.randint(1, most)])]

    def minority(self) -> list[int]:
        """Picks fewer than half of the peers."""
        return self.some((len(self.peers) - 1) // 2)

    def hot_holders(self) -> list[int]:
        """Returns the holders of the busiest list or courier, its owner first."""
        role = self.rng.choice(self.fabric.roles[:1] + self.fabric.couriers[:1])
        return self.probes.holders(self.peers[0], f"roles/{role}")

    def sleep(self, least_s: float, most_s: float) -> None:
        """Waits for a drawn time."""
        time.sleep(self.rng.uniform(least_s, most_s))

    def until(self, what: str, happened: Callable[[], bool]) -> None:
        """Waits for something that must happen within the time for recovery."""
        end = time.monotonic() + RECOVERY_S
        while not happened():
            if time.monotonic() > end:
                self.history.crashes.append(f"{RECOVERY_S} s passed, and not yet: {what}")
                raise StuckError
            time.sleep(0.05)

    def expect(self, holds: bool, otherwise: str) -> None:
        """Records an answer that the manual rules out."""
        if not holds:
            self.history.surprises.append(otherwise)

    def expect_within(self, seconds: float, what: str, happened: Callable[[], bool]) -> None:
        """Records that something did not happen in time, and goes on."""
        end = time.monotonic() + seconds
        while not (has_happened := happened()) and time.monotonic() < end:
            time.sleep(0.2)
        self.expect(has_happened, f"{seconds} s passed, and not yet: {what}")

    def until_up(self, count: int, through: int) -> None:
        """Waits for a view in which so many peers are up."""
        look = self.probes.client.look
        self.until(f"{count} were up", lambda: look(through, "status").get("peers_up") == count)

    def give_up_if_awaited(self, lost: int) -> None:
        """Acts as an operator who knows that this one disk lost data, and names no other."""
        if not self.probes.is_well_within(20) and self.fabric.name(lost) in self.probes.awaited():
            self.order(self.others(lost)[0], lost, "declare-lost")

    def unreadable(self, peer: int) -> AbstractContextManager[None]:
        """Fails a running peer's reads of its files meanwhile."""
        return self.fabric.tampering([peer], "error=EIO", _READS)

    def until_answers(self, peer: int) -> None:
        """Waits for a peer's gateway to listen."""
        self.until(f"peer {peer} answered", lambda: bool(self.probes.client.look(peer, "status")))

    def order(self, through: int, about: int, order: str) -> int:
        """Gives an operator's order, and returns the HTTP status."""
        # A connection to an earlier process would lose the order.
        self.probes.client.close()
        status = self.probes.client.order(through, self.fabric.name(about), order)
        self.fabric.note(f"{order} {about}: {status}")
        return status

    def insist(self, through: int, about: int, order: str) -> None:
        """An order may be refused while too few peers take slots, but not for ever."""

        def taken() -> bool:
            if self.order(through, about, order) == 200:
                return True
            self.sleep(1, 1)
            return False

        self.until(f"`{order}` of peer {about} was taken", taken)

    def ask(
        self, method: str, path: str, body: bytes = b"", away: int = -1, through: int = -1
    ) -> Any:
        """Repeats a request until it succeeds, through one peer or any that is not away."""
        answers: list[bytes] = []

        def succeeded() -> bool:
            peer = through if through >= 0 else self.rng.choice(self.others(away))
            status, answer = self.probes.client.ask(peer, method, path, body)
            answers.append(answer)
            return status in (200, 201)

        self.until(f"{method} {path} succeeded", succeeded)
        return json.loads(answers[-1])

    def see_off(self, leaver: int, *, dead: bool = False) -> None:
        """Waits for a removed peer to end, and for the others to recover."""
        if not dead:
            self.until(f"peer {leaver} left", lambda: leaver in self.fabric.exited())
        self.fabric.forget(leaver)
        self.probes.recover(at_least_s=UNTIL_MOVES_S)

    def end(self, peer: int) -> None:
        """Kills a peer or stops it in order."""
        self.rng.choice([self.fabric.kill, self.fabric.stop])(peer)

    def restart_with(self, option: str, peers: list[int]) -> None:
        """Gives these peers, and no others, one more option from now on."""
        self.fabric.options = dict.fromkeys(peers, option)
        self.fabric.stop(*peers)
        self.fabric.start(*peers)
        self.probes.recover()

    def copy_disk(self, peer: int) -> None:
        """A copy from an orderly stop holds that stop's token, which must not work twice."""
        self.end(peer)
        self.fabric.copy_disk(peer)
        self.fabric.start(peer)
        self.probes.recover()

    def snapshot(self, peer: int) -> None:
        """Copies a running peer's disk as of one moment."""
        self.fabric.pause(peer)
        self.fabric.copy_disk(peer)
        self.fabric.resume(peer)

    def cut_power(self, *peers: int) -> None:
        """Ends them, and takes their memory and what they had not synced."""
        self.fabric.kill(*peers)
        for peer in peers:
            self.fabric.erase_boot_record(peer)
            self.fabric.disk(peer).fail()
        for peer in peers:
            self.fabric.disk(peer).remount()
        self.fabric.note(f"power loss {peers}")

    def readdress(self, peer: int) -> None:
        """Gives a peer's machine another address, whether the peer runs or not."""
        assert self.router
        self.router.readdress(peer)
        self.fabric.note(f"{peer} moves to {self.fabric.hosts[peer].address}")

    def return_rolled_back(self, peer: int) -> None:
        """Restarts a peer from the last copy of its disk."""
        self.end(peer)
        self.fabric.roll_back(peer)
        self.fabric.start(peer)

    def return_wiped(self, peer: int) -> None:
        """Restarts a peer with an empty disk."""
        self.fabric.kill(peer)
        self.fabric.wipe(peer)
        self.fabric.start(peer)

    @contextmanager
    def away(self, *peers: int) -> Iterator[None]:
        """Keeps them dead or paused."""
        fault, undo = self.rng.choice(
            [(self.fabric.kill, self.fabric.start), (self.fabric.pause, self.fabric.resume)]
        )
        fault(*peers)
        yield
        undo(*peers)

    def outlive(self, first: int, twin: int) -> None:
        """Waits for one of two processes with one name to end."""
        self.until("one twin ended", lambda: bool({first, twin} & set(self.fabric.exited())))
        self.fabric.forget(first if first in self.fabric.exited() else twin)

    def unnoticed(self, why: str, gateways: list[int]) -> AbstractContextManager[None]:
        """Requires that these gateways fail no request meanwhile."""
        return _spell(self.history.spells, why, gateways)

    def unsuspected(self, why: str, gateways: list[int]) -> AbstractContextManager[None]:
        """Requires that these peers see nobody marked down meanwhile."""
        return _spell(self.history.truces, why, gateways)

    @contextmanager
    def ailing(self, victim: int) -> Iterator[None]:
        """Requires that the others soon stop saying `healthy`, if this peer holds anything."""
        holds = self.probes.client.look(victim, "status").get("slots", {}).get("trusted")
        start = time.monotonic()
        known, replaced = (start + seconds for seconds in _UNHEALTHY_S)
        yield
        if holds:
            why, end = f"the trouble of peer {victim}", min(replaced, time.monotonic())
            self.history.ailments.append(Spell(why, self.others(victim), known, end))

    @contextmanager
    def famished(self, gateways: list[int]) -> Iterator[None]:
        """Lets these gateways leave their own clients waiting meanwhile, to be answered after."""
        self.fabric.fed.update(dict.fromkeys(gateways, math.inf))
        try:
            with _spell(self.history.famines, "a famine", gateways):
                yield
        finally:
            self.fabric.fed.update(dict.fromkeys(gateways, time.monotonic()))

    def cut(self, pairs: list[Pair], *, reset: bool = False, percent: int = 100) -> None:
        """Replaces the last cut."""
        if self.router:
            self.router.cut(pairs, reset=reset, percent=percent)
            verb = "reset" if reset else "cut"
            self.fabric.note(f"{verb} {percent}% of {pairs}" if pairs else "heal")

    def cut_at_random(self) -> None:
        """Cuts up to a third of the pairs, each in one direction."""
        pairs = list(itertools.permutations(self.peers, 2))
        cut = self.rng.sample(pairs, self.rng.randint(1, len(pairs) // 3))
        self.cut(cut, reset=self.rng.random() < 0.3)

    @contextmanager
    def cut_off(
        self, minority: list[int], *, one_way: bool = False, heal: bool = True
    ) -> Iterator[None]:
        """Cuts a minority from the rest, and records that for the judges."""
        both = between(minority, [n for n in range(len(self.fabric.hosts)) if n not in minority])
        outward, inward = both[: len(both) // 2], both[len(both) // 2 :]
        pairs = self.rng.choice([outward, inward]) if one_way else both
        self.cut(pairs)
        start = time.monotonic()
        yield
        self.history.cuts.append(Cut(minority, start, time.monotonic(), pairs == outward))
        if heal:
            self.cut([])

    def rage(self, victims: list[int], *, kills: bool = True, cuts: bool = True) -> None:
        """Overlaps kills, pauses and cuts, with no time to recover between them."""
        undo: dict[int, Callable[[int], None]] = {}
        for _ in range(16):
            peer, draw = self.rng.choice(victims), self.rng.random()
            if cuts and self.router and draw < 0.25:
                self.cut_at_random()
            elif undo and (peer in undo or draw < 0.5):
                peer = self.rng.choice(list(undo))
                undo.pop(peer)(peer)
            elif kills and draw < 0.8:
                self.fabric.kill(peer)
                undo[peer] = self.fabric.start
            else:
                self.fabric.pause(peer)
                undo[peer] = self.fabric.resume
            self.sleep(0, 0.6)
        if cuts:
            self.cut([])
        for peer, action in undo.items():
            action(peer)


Episode = Callable[[Stage], None]


def nothing(_: Stage) -> None:
    """The episode of a fabric whose prelude does all the work."""


@dataclass
class Aimed:
    """An episode that needs a fabric of its own, of this shape."""

    episode: Episode
    peers: int
    # With one slot, all the load is on the three holders that the faults aim at.
    slots: int = 1
    grace_s: int = GRACE_S
    wan: bool = False
    # The option that it needs: "couriers", or an older program that founds the fabric.
    needs: str = ""
    # How many of the peers are no founders. The episode or its prelude adds them.
    joiners: int = 0
    # Runs before the load begins.
    prelude: Episode | None = None
