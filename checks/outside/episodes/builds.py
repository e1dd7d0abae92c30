"""Aimed episodes in fabrics that an older release has founded."""

from pathlib import Path

from .stage import PAST_GIVING_UP_S, Aimed, Stage


def _roll(on: Stage, peers: list[int], program: Path) -> None:
    """Restarts peers with a program, as docs/upgrades.md says."""
    for peer in peers:
        on.fabric.stop(peer)
        on.fabric.programs[peer] = program
        on.fabric.start(peer)
        on.probes.recover(settled=True)


def _start_older(on: Stage, peers: list[int]) -> None:
    """Starts the founding program on upgraded folders. If it refuses one, it changes nothing."""
    assert on.fabric.founding.program
    on.fabric.stop(*peers)
    before = {peer: on.fabric.digests(peer) for peer in peers}
    on.fabric.programs = dict.fromkeys(peers, on.fabric.founding.program)
    on.fabric.start(*peers)
    for peer in peers:
        if (code := on.fabric.await_exit(peer, 8)) is not None:
            changed = sorted(dict(before[peer].items() ^ on.fabric.digests(peer).items()))
            on.expect(not changed, f"the older program exited with {code}, and changed {changed}")
    on.fabric.programs = {}
    on.fabric.start(*peers)


def _upgrade(on: Stage) -> None:
    """All but one peer are upgraded and rolled back, then all are upgraded, and one goes back."""
    older, newer = on.fabric.founding.program, on.fabric.binary
    assert older
    *most, last = on.rng.sample(on.peers, len(on.peers))
    with on.unnoticed("a rolling upgrade and its rollback", [last]):
        for program in (newer, older, newer):
            _roll(on, most, program)
        # A mixed fabric must refill a disk, too.
        on.return_wiped(most[0])
        on.probes.recover(settled=True)
        on.sleep(*PAST_GIVING_UP_S)
    with on.unnoticed("the end of a rolling upgrade", most):
        _roll(on, [last], newer)
        on.sleep(*PAST_GIVING_UP_S)
    _start_older(on, [last])


def _leave_first_release(on: Stage) -> None:
    """Writes under the first release, and upgrades with a full stop."""
    client = on.probes.client
    for role in on.fabric.roles:

        def is_taken(role: str = role) -> bool:
            return client.append(on.peers[0], role, on.rng.randbytes(12).hex(), keyed=False).ok

        on.until(f"the first release took a call of {role}", is_taken)
    on.probes.store(on.peers, 200)
    on.fabric.stop(*on.peers)
    on.fabric.programs = {}
    on.fabric.start(*on.peers)


def _first_release(on: Stage) -> None:
    """The first release is started on all the upgraded folders by mistake."""
    on.sleep(8, 10)
    pin = on.ask("PUT", "/v1/pins/kept")["id"]
    _start_older(on, on.peers)
    on.probes.recover()
    pins = {it["name"]: it["id"] for it in on.ask("GET", "/v1/pins")["pins"]}
    on.expect(pins.get("kept") == pin, f"the pin `kept` had the id {pin}, and now there are {pins}")


AIMED: dict[str, Aimed] = {
    "upgrade": Aimed(_upgrade, peers=5, slots=256, needs="previous"),
    "first-release": Aimed(
        _first_release, peers=3, slots=256, needs="first-release", prelude=_leave_first_release
    ),
}
