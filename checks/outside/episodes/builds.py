"""Aimed episodes in fabrics that an older release has founded, and that are upgraded whole."""

from functools import partial

from .stage import Aimed, Stage


def _write(on: Stage, peers: list[int]) -> None:
    """Appends to each list. The judge later looks for these values, as for any others."""
    client = on.probes.client
    for role in on.fabric.roles:

        def is_taken(role: str = role) -> bool:
            return client.append(peers[0], role, on.rng.randbytes(12).hex(), keyed=False).ok

        on.until(f"a call of {role} was taken", is_taken)


def _upgrade(on: Stage, *, after_crash: bool = False, straggles: bool = False) -> None:
    """Writes under the older release, and then does as docs/upgrades.md says."""
    _write(on, on.peers)
    on.probes.store(on.peers, 200)
    (on.fabric.kill if after_crash else on.fabric.stop)(*on.peers)
    *most, last = on.rng.sample(on.peers, len(on.peers))
    older, on.fabric.programs = on.fabric.programs, {}
    if straggles:
        # The last peer is absent at first, and is then started with the older program by mistake.
        on.fabric.start(*most)
        _write(on, most)
        on.fabric.programs = {last: older[last]}
        on.fabric.start(last)
        on.sleep(5, 5)
        _write(on, most)
        on.expect(not on.probes.readiness(last)(), "a peer of the older release is ready")
        on.fabric.stop(last)
        on.fabric.programs = {}
    on.fabric.start(*([last] if straggles else on.peers))


def _go_back(on: Stage) -> None:
    """The older program is started on the upgraded folders by mistake, after a stop and a crash."""
    assert on.fabric.founding.program
    pin = on.ask("PUT", "/v1/pins/kept")["id"]
    for end in (on.fabric.stop, on.fabric.kill):
        on.sleep(3, 5)
        end(*on.peers)
        before = {peer: on.fabric.digests(peer) for peer in on.peers}
        on.fabric.programs = dict.fromkeys(on.peers, on.fabric.founding.program)
        on.fabric.start(*on.peers)
        for peer in on.peers:
            on.expect(bool(on.fabric.await_exit(peer, 8)), "the older program took the folder")
            changed = sorted(dict(before[peer].items() ^ on.fabric.digests(peer).items()))
            on.expect(not changed, f"the older program changed {changed}")
        on.fabric.programs = {}
        on.fabric.start(*on.peers)
        on.probes.recover()
    pins = {it["name"]: it["id"] for it in on.ask("GET", "/v1/pins")["pins"]}
    on.expect(pins.get("kept") == pin, f"the pin `kept` had the id {pin}, and now there are {pins}")


def _from(needs: str, peers: int, *, after_crash: bool = False) -> Aimed:
    prelude = partial(_upgrade, after_crash=after_crash, straggles=peers > 3)
    return Aimed(_go_back, peers=peers, slots=256, grace_s=600, needs=needs, prelude=prelude)


AIMED: dict[str, Aimed] = {
    "upgrade": _from("previous", 5),
    "upgrade-after-crash": _from("previous", 5, after_crash=True),
    "first-release": _from("first-release", 3),
}
