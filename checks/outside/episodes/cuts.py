"""Episodes in which the network fails."""

import itertools
import time

from ..fabric import GRACE_S
from ..history import Cut
from ..network import Pair
from .stage import PAST_GIVING_UP_S, UNTIL_MOVES_S, Episode, Stage, between

# A link counts as dead after 5 s.
_UNTIL_DETOURS_S = (8, 9)


def _has_detours(peers: list[int], holes: list[Pair]) -> bool:
    """Whether every two peers reach each other, directly or through one third peer."""
    reach = {a: set(peers) - {b for at, b in holes if at == a} for a in peers}
    return all(reach[a] & reach[b] for a, b in holes)


def _isolate(on: Stage, *, one_way: bool) -> None:
    minority = on.minority()
    with on.cut_off(minority, one_way=one_way):
        on.sleep(3.2, 4)
        on.probes.minority_serves(minority)
        with on.probes.tempting(minority):
            on.sleep(*on.rng.choice([(3, 4), PAST_GIVING_UP_S]))
        on.probes.majority_goes_on(on.others(*minority))
        on.probes.minority_serves(minority)


def _minority(on: Stage) -> None:
    _isolate(on, one_way=False)


def _one_way(on: Stage) -> None:
    _isolate(on, one_way=True)


def _partial(on: Stage) -> None:
    on.cut_at_random()
    on.sleep(3, 9)
    on.cut([])


def _holes(on: Stage, *, reset: bool = False) -> None:
    """Up to a quarter of the pairs lose each other, for longer than the grace time."""
    pairs = list(itertools.combinations(on.peers, 2))
    holes = on.rng.sample(pairs, on.rng.randint(1, max(1, len(pairs) // 4)))
    holes += [(b, a) for a, b in holes]
    why, spared = "holes have detours", on.peers if _has_detours(on.peers, holes) else []
    with on.unsuspected(why, [] if reset else spared):
        on.cut(holes, reset=reset)
        on.sleep(*_UNTIL_DETOURS_S)
        with on.unnoticed(why, spared):
            on.sleep(GRACE_S, GRACE_S + 4)
    on.cut([])


def _rejecting_holes(on: Stage) -> None:
    """A firewall answers for the peers that it hides, so that they seem to have crashed."""
    _holes(on, reset=True)


def _crumbling(on: Stage) -> None:
    """Peers that carry detours die and pause while slots move, and the holes stay."""
    [drained] = on.some(1)
    on.cut_at_random()
    on.sleep(*_UNTIL_DETOURS_S)
    on.order(on.rng.choice(on.peers), drained, "drain")
    on.rage(on.peers, cuts=False)
    on.sleep(2, 8)
    on.cut([])
    on.probes.recover()
    on.order(drained, drained, "undrain")
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _bridge(on: Stage) -> None:
    """Two halves are joined by one peer alone, which then pauses or restarts."""
    bridge, *rest = on.rng.sample(on.peers, len(on.peers))
    on.cut(between(rest[::2], rest[1::2]))
    on.sleep(*_UNTIL_DETOURS_S)
    with on.unnoticed("a bridge carries detours", on.peers):
        on.sleep(12, 14)
    with on.away(bridge):
        on.sleep(0, 5)
    on.sleep(2, 5)
    on.cut([])


def _lone_owner(on: Stage) -> None:
    """Cuts an owner from its fellow holders alone. The role must go on, there or elsewhere."""
    role = on.fabric.roles[0]
    owner, *fellows = on.probes.holders(on.peers[0], f"roles/{role}")
    both = between([owner], fellows)
    on.cut(on.rng.choice([both, both, both[:2], both[2:]]))
    on.sleep(12, 14)
    on.probes.write(on.others(owner), [role] * 5, "owner-cut-from-holders")
    on.cut([])


def _flapping(on: Stage) -> None:
    """A cut comes and goes, at a pace near the detector's and the proofs' own."""
    minority, one_way = on.minority(), on.rng.random() < 0.3
    end = time.monotonic() + 18
    while time.monotonic() < end:
        with on.cut_off(minority, one_way=one_way):
            on.sleep(*on.rng.choice([(0.1, 1), (2.5, 4), (4.5, 6)]))
        on.sleep(0.01, on.rng.choice([0.2, 1.5]))


def _shifting(on: Stage) -> None:
    """One minority after another is cut off, with no moment of a whole network between them."""
    for minority in [on.minority() for _ in range(4)]:
        with on.cut_off(minority, one_way=on.rng.random() < 0.3, heal=False):
            on.sleep(3.5, 7)
    on.cut([])


def _splinters(on: Stage) -> None:
    """Splits the fabric into sides of which none is a majority."""
    order = on.rng.sample(on.peers, len(on.peers))
    count = 3 if len(order) % 2 else on.rng.choice([2, 3])
    sides = [order[n::count] for n in range(count)]
    on.cut([pair for a, b in itertools.combinations(sides, 2) for pair in between(a, b)])
    start = time.monotonic()
    on.sleep(7, 14)
    on.history.cuts += [Cut(side, start, time.monotonic()) for side in sides]
    on.cut([])


def _lossy(on: Stage) -> None:
    """Some peers' links lose packets, while one peer restarts."""
    lossy, [victim] = on.some(len(on.peers)), on.some(1)
    pairs = [(a, b) for a, b in between(lossy, on.peers) if a != b]
    on.cut(pairs, percent=on.rng.choice([5, 20, 50]))
    on.sleep(4, 8)
    on.fabric.kill(victim)
    on.fabric.start(victim)
    on.sleep(4, 8)
    on.cut([])


def _cut_pause(on: Stage) -> None:
    """A minority sleeps through the start of a cut, and wakes with old proofs in its sockets."""
    minority = on.minority()
    on.fabric.pause(*minority)
    on.sleep(0, 1)
    with on.cut_off(minority, one_way=on.rng.random() < 0.3):
        on.sleep(*on.rng.choice([(2, 3.2), (6, 8)]))
        on.fabric.resume(*minority)
        with on.probes.tempting(minority):
            on.sleep(4, 6)


def _cut_stop(on: Stage) -> None:
    """A minority stops in order and starts again, all behind a cut."""
    minority = on.minority()
    with on.cut_off(minority, one_way=on.rng.random() < 0.5):
        on.sleep(0, 2)
        on.fabric.stop(*minority)
        on.fabric.start(*minority)
        on.sleep(5, 8)


def _cut_orders(on: Stage) -> None:
    """An operator on the minority's side gives up the majority. No order may override a cut."""
    minority = on.minority()
    with on.cut_off(minority):
        on.sleep(3.2, 4)
        for peer in on.others(*minority)[:2]:
            if on.order(minority[0], peer, "declare-lost") == 200:
                on.history.let_through.append(f"the minority {minority} took an order")
        on.sleep(1, 2)


def _exile(on: Stage) -> None:
    """Cuts an owner off until its slots have been copied elsewhere, and lets it back."""
    owner = on.hot_holders()[0]
    with on.cut_off([owner], one_way=on.rng.random() < 0.3):
        on.sleep(GRACE_S + 6, GRACE_S + 10)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _stale_quorum(on: Stage) -> None:
    """Leaves two holders that both lack acknowledged writes: one cut off, one rolled back."""
    rolled, informed, away = on.rng.sample(on.hot_holders(), 3)
    on.copy_disk(rolled)
    with on.cut_off([away]):
        on.sleep(2, 8)
        on.fabric.kill(rolled)
        on.fabric.pause(informed)
    on.fabric.roll_back(rolled)
    on.fabric.start(rolled)
    on.sleep(3, 8)
    on.fabric.resume(informed)


def _cut_twin(on: Stage) -> None:
    """An owner runs on behind a cut, while a copy of it takes its name on the other side."""
    owner = on.hot_holders()[0]
    with on.cut_off([owner], one_way=on.rng.random() < 0.3):
        on.sleep(0, 1)
        on.fabric.pause(owner)
        twin = on.fabric.start_twin(owner, empty=on.rng.random() < 0.3)
        on.fabric.resume(owner)
        on.sleep(8, 12)
    on.outlive(owner, twin)


def _cut_move(on: Stage) -> None:
    """A peer is cut off in the middle of its drain, rolled back there, and then undrained."""
    drained = on.hot_holders()[0]
    gateway = on.rng.choice(on.others(drained))
    on.copy_disk(drained)
    on.order(gateway, drained, "drain")
    on.probes.until_moving(gateway)
    with on.cut_off([drained], one_way=on.rng.random() < 0.3):
        on.sleep(1, 7)
        on.return_rolled_back(drained)
        on.sleep(1, 7)
        on.until("the undrain was taken", lambda: on.order(gateway, drained, "undrain") == 200)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _outcast(on: Stage) -> None:
    """An owner is removed while it runs behind a cut. It must end once it hears the others."""
    leaver = on.hot_holders()[0]
    joiner = on.fabric.join()
    on.probes.recover()
    with on.cut_off([leaver], one_way=on.rng.random() < 0.3):
        on.insist(joiner, leaver, "remove")
        on.until(
            f"peer {leaver} was removed",
            lambda: on.probes.client.look(joiner, "status").get("peers") == len(on.peers) - 1,
        )
        on.sleep(0, 4)
    on.see_off(leaver)


EPISODES: dict[str, Episode] = {
    "minority": _minority,
    "one-way": _one_way,
    "partial": _partial,
    "holes": _holes,
    "rejecting-holes": _rejecting_holes,
    "crumbling": _crumbling,
    "bridge": _bridge,
    "lone-owner": _lone_owner,
    "flapping": _flapping,
    "shifting": _shifting,
    "splinters": _splinters,
    "lossy": _lossy,
    "cut-pause": _cut_pause,
    "cut-stop": _cut_stop,
    "cut-orders": _cut_orders,
    "cut-twin": _cut_twin,
    "cut-move": _cut_move,
    "outcast": _outcast,
    "exile": _exile,
    "stale-quorum": _stale_quorum,
}
