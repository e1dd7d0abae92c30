"""Episodes in which faults overlap each other, or a crowd of clients."""

from contextlib import ExitStack

from .. import native
from ..blake3 import blake3
from ..client import HEAVY
from .stage import Episode, Stage


def _twin(on: Stage) -> None:
    """Wakes a paused owner while a second process, at another address, has its name."""
    owner = on.hot_holders()[0]
    on.fabric.pause(owner)
    on.sleep(0.1, 1)
    twin = on.fabric.start_twin(owner, empty=on.rng.random() < 0.3)
    on.sleep(7, 11)
    on.fabric.resume(owner)
    on.outlive(owner, twin)


def _deposed(on: Stage) -> None:
    """Wakes an owner that was replaced, just as the holders that know so pause or die."""
    owner, *others = on.hot_holders()
    on.fabric.pause(owner)
    on.sleep(6.5, 9)
    paused = on.rng.sample(others, on.rng.randint(0, 1))
    killed = [peer for peer in others if peer not in paused]
    on.fabric.pause(*paused)
    on.fabric.kill(*killed)
    on.fabric.resume(owner)
    on.fabric.start(*killed)
    on.sleep(1, 3)
    on.fabric.resume(*paused)


def _broken_stops(on: Stage) -> None:
    """Kills peers in the middle of orderly stops, and stops them as soon as they serve."""
    for _ in range(6):
        stopping, other = on.rng.sample(on.peers, 2)
        on.until_answers(stopping)
        on.fabric.begin_stop(stopping)
        on.sleep(0, on.rng.choice([0.01, 0.1]))
        on.fabric.kill(other)
        on.fabric.end_stop(stopping, kill=on.rng.random() < 0.5)
        on.fabric.start(stopping, other)
        on.sleep(0, 1)


def _catch_up(on: Stage) -> None:
    """Kills a holder that is catching up, or those that it copies from, again and again."""
    holders = on.hot_holders()
    behind = on.rng.choice(holders)
    on.fabric.kill(behind)
    on.sleep(3, 6)
    on.fabric.start(behind)
    for _ in range(8):
        on.sleep(0.02, 0.5)
        victims = on.rng.sample(holders, on.rng.randint(1, 2))
        on.fabric.kill(*victims)
        on.fabric.start(*victims)


def _rot(on: Stage) -> None:
    """Flips bits on one disk, under a running peer or before it starts."""
    [victim] = on.some(1)
    for running in on.rng.sample([True, False, False], 3):
        if running:
            on.fabric.rot(victim, on.rng)
            on.probes.read_some(victim, "one-holder-rotten")
        on.end(victim)
        if not running:
            on.fabric.rot(victim, on.rng)
        on.fabric.start(victim)
        on.probes.recover()
        on.probes.read_some(victim, "one-holder-rotten")
    # Rot that nobody has read may stay for a week, and a later episode would add a second loss.
    on.return_wiped(victim)


def _torn_copy(on: Stage) -> None:
    """Rolls back, twice, to a copy taken while the peer ran, or was stopping in order."""
    [victim] = on.some(1)
    if on.rng.random() < 0.4:
        on.fabric.copy_disk(victim)
    else:
        on.fabric.begin_stop(victim)
        on.sleep(0, on.rng.choice([0.005, 0.05]))
        on.fabric.pause(victim)
        on.fabric.copy_disk(victim)
        on.fabric.end_stop(victim)
        on.fabric.start(victim)
    for _ in range(2):
        on.probes.recover()
        on.sleep(0.5, 2)
        on.return_rolled_back(victim)


def _rotation(on: Stage) -> None:
    """Rotates the key and the tokens as docs/security.md says, with a storm in each round."""
    retired = {"Authorization": f"Bearer {on.fabric.token}"}
    for words in (["rotate"], ["rotate", "--finish"]):
        on.fabric.authority(*words)
        for site in range(on.fabric.sites):
            peers = [peer for peer in on.peers if peer % on.fabric.sites == site]
            for peer in peers:
                on.fabric.authority("issue", f"--host={on.fabric.name(peer).removesuffix('-0')}")
            on.fabric.stop(*peers)
            on.fabric.start(*peers)
            if site == 1:
                on.rage(on.peers)
            on.probes.recover()
        on.fabric.take_token()
    for peer in on.peers:
        on.probes.client.trespass(peer, "/v1/chunks", retired, 401)


def _hot_chunk(on: Stage) -> None:
    """A chunk is popular before it exists. It is then stored, and any one peer dies or pauses."""
    data = on.rng.randbytes(2000)
    victim, *gateways = on.rng.sample(on.peers, 3)
    with on.load.rush(gateways, blake3(data)), on.unnoticed("a chunk is hot", gateways):
        on.sleep(2, 3)
        on.probes.client.put(victim, data, "recovery")
        on.sleep(2, 3)
        with on.away(victim):
            on.sleep(11, 12)


def _refusals(on: Stage) -> None:
    """A crowd waits for a majority, which returns just as the gateways give up."""
    gateways = on.minority()
    with ExitStack() as crowd:
        with on.away(*on.others(*gateways)):
            on.sleep(0, 3.5)
            crowd.enter_context(on.load.crowd(gateways, spread_s=2))
            on.sleep(10.5, 11.5)
        on.sleep(0.5, 1)


def _overload(on: Stage) -> None:
    """A crowd sends 450 MB at once, while a busy role's holders have little CPU."""
    gateway = on.rng.choice(on.peers)
    starved = [peer for peer in on.hot_holders() if peer != gateway]
    with on.fabric.starve(*starved), on.load.crowd([gateway], spread_s=1, padding=900_000):
        on.sleep(8, 10)


def _hot_role(on: Stage) -> None:
    """One role gets far more than its starved holders can serve. Then other faults strike them."""
    role = on.fabric.roles[0]
    holders = on.probes.holders(on.peers[0], f"roles/{role}")
    with (
        native.flooding(on.fabric),
        on.famished(holders),
        on.fabric.starve(*holders, nice=on.rng.choice([15, 19])),
        on.load.crowd(on.others(*holders) or holders, spread_s=2, role=role),
    ):
        on.sleep(6, 8)
        with on.away(holders[0]):
            on.sleep(6, 8)
        on.sleep(1, 3)
        with on.cut_off([holders[1]]) if on.router else on.away(holders[1]):
            on.sleep(6, 8)
        on.sleep(2, 4)


def _heavy(on: Stage) -> None:
    """Each holder of a role with 70 MB of state is wiped in turn, and dies while it copies."""
    on.probes.write(on.peers, [HEAVY] * 80, "recovery")
    for wiped in on.probes.holders(on.peers[0], f"roles/{HEAVY}"):
        on.return_wiped(wiped)
        for _ in range(3):
            on.sleep(0.1, 0.7)
            on.probes.write(on.others(wiped), [HEAVY], "one-holder-wiped")
            on.fabric.kill(wiped)
            on.fabric.start(wiped)
        on.probes.recover()
        on.probes.write(on.peers, [HEAVY], "recovery")


EPISODES: dict[str, Episode] = {
    "twin": _twin,
    "deposed": _deposed,
    "broken-stops": _broken_stops,
    "catch-up": _catch_up,
    "rot": _rot,
    "torn-copy": _torn_copy,
    "rotation": _rotation,
    "hot-chunk": _hot_chunk,
    "refusals": _refusals,
    "overload": _overload,
    "hot-role": _hot_role,
    "heavy": _heavy,
}
