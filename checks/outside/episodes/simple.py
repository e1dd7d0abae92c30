"""Episodes with one kind of fault."""

from ..fabric import GRACE_S
from .stage import PAST_GIVING_UP_S, UNTIL_MOVES_S, Episode, Stage


def _kill(on: Stage) -> None:
    victims = on.some(len(on.peers) - 1)
    on.fabric.kill(*victims)
    on.sleep(*on.rng.choice([(0, 3), (0, 3), PAST_GIVING_UP_S]))
    on.fabric.start(*victims)


def _pause(on: Stage) -> None:
    victims = on.some(len(on.peers) // 2)
    on.fabric.pause(*victims)
    on.sleep(*on.rng.choice([(2, 4), (5, 8)]))
    on.fabric.resume(*victims)


def _one_away(on: Stage) -> None:
    """One peer dies or falls silent, for longer than a gateway retries."""
    [victim] = on.some(1)
    with on.unnoticed("one peer is away", on.others(victim)), on.away(victim):
        on.sleep(12, 14)


def _hiccups(on: Stage) -> None:
    """A fifth of the peers pause for a few seconds, again and again. Nobody may be marked down."""
    with on.unsuspected("short pauses", on.peers), on.unnoticed("short pauses", on.peers):
        for _ in range(5):
            victims = on.some(max(1, len(on.peers) // 5))
            on.fabric.pause(*victims)
            on.sleep(2, 3.8)
            on.fabric.resume(*victims)
            on.sleep(1.2, 2)


def _stop(on: Stage) -> None:
    victims = on.some(on.rng.choice([1, len(on.peers)]))
    on.fabric.stop(*victims)
    on.sleep(0, 2)
    on.fabric.start(*victims)


def _rolling(on: Stage) -> None:
    """Restarts peers as docs/upgrades.md says. The last peer's gateway must notice nothing."""
    *victims, gateway = on.rng.sample(on.peers, min(len(on.peers), 8))
    with on.unnoticed("a rolling restart", [gateway, *on.others(gateway, *victims)]):
        for victim in victims:
            on.fabric.stop(victim)
            on.fabric.start(victim)
            on.until(f"peer {victim} was ready", on.probes.readiness(victim))
        on.sleep(*PAST_GIVING_UP_S)


def _wipe(on: Stage) -> None:
    [victim] = on.some(1)
    on.fabric.kill(victim)
    on.fabric.wipe(victim)
    on.sleep(0, 2)
    on.fabric.start(victim)
    if on.rng.random() < 0.5:
        # It crashes again while it copies its slots.
        on.sleep(0.05, 0.6)
        on.fabric.kill(victim)
        on.fabric.start(victim)


def _rollback(on: Stage) -> None:
    [victim] = on.some(1)
    on.copy_disk(victim)
    on.sleep(1, 3)
    on.return_rolled_back(victim)


def _kill_all(on: Stage) -> None:
    on.fabric.kill(*on.peers)
    for peer in on.rng.sample(on.peers, len(on.peers)):
        on.sleep(0, 4 / len(on.peers))
        on.fabric.start(peer)


def _absence(on: Stage) -> None:
    """Keeps a peer away until its slots are being copied elsewhere, or have been."""
    [victim] = on.some(1)
    on.fabric.kill(victim)
    on.sleep(GRACE_S, GRACE_S + 6)
    if on.rng.random() < 0.5:
        on.fabric.wipe(victim)
    on.fabric.start(victim)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _storm(on: Stage) -> None:
    on.rage(on.peers)


EPISODES: dict[str, Episode] = {
    "kill": _kill,
    "pause": _pause,
    "hiccups": _hiccups,
    "one-away": _one_away,
    "stop": _stop,
    "rolling": _rolling,
    "wipe": _wipe,
    "rollback": _rollback,
    "kill-all": _kill_all,
    "absence": _absence,
    "storm": _storm,
}
