"""Episodes in which real file systems lose power, fill up or fail."""

from contextlib import ExitStack

from .stage import PAST_GIVING_UP_S, UNTIL_MOVES_S, Episode, Stage, between


def _lose_power(on: Stage, victims: list[int], dark_s: tuple[float, float] | None = None) -> None:
    """The cut comes first, so that nobody hears of their end."""
    on.cut(between(victims, on.others(*victims)))
    on.cut_power(*victims)
    on.sleep(*dark_s or (0, on.rng.choice([1, 7])))
    on.cut([])
    on.fabric.start(*victims)


def _power_loss(on: Stage) -> None:
    _lose_power(on, on.some(len(on.peers) - 1))


def _site_loss(on: Stage) -> None:
    """A site loses power, which no other site may notice. One that is too large loses one peer."""
    site = on.fabric.site(on.hot_holders()[0])
    victims = site if 4 * len(site) <= len(on.peers) else site[:1]
    with on.unnoticed("a site lost power", on.others(*victims)):
        _lose_power(on, victims, dark_s=(12, 15))
        on.sleep(*PAST_GIVING_UP_S)


def _new_disks(on: Stage) -> None:
    """Each holder in turn gets an empty disk, and loses power once it says that it is refilled."""
    for holder in on.hot_holders():
        on.return_wiped(holder)
        on.probes.recover()
        _lose_power(on, on.rng.choice([[holder], on.peers]), dark_s=(0, 0))
        on.probes.recover()


def _blackout(on: Stage) -> None:
    """Every peer loses power, and again while the fabric is coming back."""
    _lose_power(on, on.peers)
    on.sleep(0.1, 2)
    _lose_power(on, on.peers)


def _full_disk(on: Stage) -> None:
    """One disk is full, which no client may notice."""
    [victim] = on.some(1)
    on.fabric.note(f"fill {victim}")
    with (
        on.unnoticed("one disk is full", on.others(victim)),
        on.fabric.disk(victim).full(),
        on.ailing(victim),
    ):
        on.sleep(12, 15)


def _full_disks(on: Stage) -> None:
    """Any number of disks are full, and the power fails as soon as they have room."""
    victims = on.some(len(on.peers))
    on.fabric.note(f"fill {victims}")
    with ExitStack() as undo:
        for victim in victims:
            undo.enter_context(on.fabric.disk(victim).full())
        on.sleep(*on.rng.choice([(1, 4), PAST_GIVING_UP_S]))
    if on.rng.random() < 0.5:
        on.sleep(0, 1)
        _lose_power(on, victims)


def _dead_disk(on: Stage) -> None:
    """One disk fails every operation under a running peer, which no client may notice."""
    [victim] = on.some(1)
    on.fabric.note(f"fail the disk of {victim}")
    with on.unnoticed("one disk is dead", on.others(victim)), on.ailing(victim):
        on.fabric.disk(victim).fail()
        on.sleep(12, 15)
    on.fabric.kill(victim)
    on.fabric.disk(victim).remount()
    on.fabric.start(victim)


def _failing_syncs(on: Stage) -> None:
    """Syncs fail and sync nothing. What was acknowledged must outlast the power loss after it."""
    victims = on.some(3)
    with on.fabric.tampering(victims, f"error=EIO:when=1+{on.rng.choice([1, 2, 10])}"):
        on.sleep(2, 7)
    if on.rng.random() < 0.7:
        _lose_power(on, victims)


def _slow_syncs(on: Stage) -> None:
    """Syncs take long, so the power fails while many answers wait for them."""
    victims = on.some(3)
    with on.fabric.tampering(victims, f"delay_enter={on.rng.choice([50, 500, 3000])}ms"):
        on.sleep(5, 10)
        on.fabric.pause(*victims)
    _lose_power(on, victims)


def _false_start(on: Stage) -> None:
    """A backup from an orderly stop is restored, and stopped in order again while it still loads.

    It must not come back trusted, since it then meets only the holder that missed the writes.
    """
    restored, informed, away = on.rng.sample(on.hot_holders(), 3)
    on.fabric.stop(restored)
    on.fabric.copy_disk(restored)
    on.fabric.start(restored)
    on.probes.recover()
    with on.cut_off([away]):
        on.sleep(7, 9)
        on.fabric.kill(restored)
        on.fabric.roll_back(restored)
        on.fabric.start_hindered(restored, "read,pread64", "delay_enter=2500ms")
        on.until_answers(restored)
        on.sleep(0.2, 0.6)
        on.fabric.stop(restored)
        on.fabric.pause(informed)
    on.fabric.start(restored)
    on.sleep(9, 12)
    on.fabric.resume(informed)


def _unopened(on: Stage) -> None:
    """A role's holders all restart with no right to read their files, and then with no handles."""
    holders = on.hot_holders()
    for peer in holders:
        on.end(peer)
    for peer in holders:
        on.fabric.start_hindered(peer, "openat", "error=EACCES")
    # They keep trying, and must neither claim to be ready nor give up what they can't read.
    on.sleep(5, 7)
    for peer in filter(lambda peer: on.probes.readiness(peer)(), holders):
        on.history.let_through.append(f"peer {peer} is ready, though it can't open its files")
    on.fabric.kill(*holders)
    for peer in holders:
        on.fabric.start_hindered(peer, "openat", f"error=EMFILE:when=1..{on.rng.randint(3, 12)}")
    on.probes.recover()
    # A later episode may need to trace them.
    on.fabric.kill(*holders)
    on.fabric.start(*holders)


def _moving_house(on: Stage) -> None:
    """Disks fill and the power fails while slots move off a peer, and while they move back."""
    [drained] = on.some(1)
    for order in ("drain", "undrain"):
        on.order(drained, drained, order)
        on.probes.until_moving(drained)
        for _ in range(3):
            [victim] = on.some(1)
            with on.fabric.disk(victim).full():
                on.sleep(0, 1)
            _lose_power(on, on.some(on.rng.choice([2, len(on.peers)])))
            on.sleep(0.3, 1.5)
        on.probes.recover(at_least_s=UNTIL_MOVES_S)


EPISODES: dict[str, Episode] = {
    "power-loss": _power_loss,
    "site-loss": _site_loss,
    "new-disks": _new_disks,
    "false-start": _false_start,
    "unopened": _unopened,
    "moving-house": _moving_house,
    "blackout": _blackout,
    "full-disk": _full_disk,
    "full-disks": _full_disks,
    "dead-disk": _dead_disk,
    "failing-syncs": _failing_syncs,
    "slow-syncs": _slow_syncs,
}
