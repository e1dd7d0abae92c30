"""Episodes about what a fabric must tell apart: crash and rollback, death and pause, and more."""

import time

from .. import native
from .stage import PAST_GIVING_UP_S, Episode, Stage, between

# Neighbours give a verdict on mere silence after 4.35 s at the least.
_BEFORE_SILENT_VERDICT_S = 4
# A false alarm, or word of overload, turns the quick verdict off for 10 s.
_ALARMS_FORGOTTEN_S = 11


def _mere_crash(on: Stage) -> None:
    """One holder is dead and another crashes. Its boot record must spare the role a wait."""
    role = on.fabric.roles[0]
    dead, crashed, _ = on.rng.sample(on.probes.holders(on.peers[0], f"roles/{role}"), 3)
    on.fabric.kill(dead, crashed)
    on.fabric.start(crashed)
    on.sleep(3, 4)
    on.probes.write(on.others(dead, crashed), [role] * 3, "mere-crash")
    on.fabric.start(dead)


def _hidden_rollback(on: Stage) -> None:
    """As `stale-quorum`, but the copy is of the same process, and its boot record stays."""
    rolled, informed, away = on.rng.sample(on.hot_holders(), 3)
    with on.cut_off([away]):
        on.sleep(0, 3)
        on.snapshot(rolled)
        on.sleep(0.3, on.rng.choice([1, 6]))
        on.fabric.kill(rolled)
        on.fabric.pause(informed)
    on.fabric.roll_back(rolled)
    on.fabric.start(rolled)
    on.sleep(5, 9)
    on.fabric.resume(informed)


def _dead_machine(on: Stage) -> None:
    """A machine that falls silent is marked down sooner than a pause may be."""
    victim = on.hot_holders()[0]
    on.fabric.stop(victim)
    on.fabric.start(victim)
    on.probes.recover()
    time.sleep(_ALARMS_FORGOTTEN_S)
    on.cut(between([victim], on.others(victim)))
    start = time.monotonic()
    on.fabric.kill(victim)

    def is_down() -> bool:
        status = on.probes.client.look(on.others(victim)[0], "status")
        return bool(status) and status["peers_up"] < status["peers"]

    on.until(f"peer {victim} was marked down", is_down)
    on.fabric.note(f"marked down after {(took := time.monotonic() - start):.2f} s")
    if took > _BEFORE_SILENT_VERDICT_S:
        on.history.delays.append(f"the dead machine {victim} was marked down after {took:.1f} s")
    on.cut([])
    on.fabric.start(victim)


def _ownerless(on: Stage) -> None:
    """Reads go on while their owner is paused, and so before any failover."""
    role = on.fabric.roles[0]
    for _ in range(3):
        owner = on.probes.holders(on.peers[0], f"roles/{role}")[0]
        on.fabric.pause(owner)
        read = on.probes.client.read(on.rng.choice(on.others(owner)), role, None, "ownerless")
        if read.end - read.start > _BEFORE_SILENT_VERDICT_S:
            on.history.delays.append(f"it waited for its paused owner: {read}")
        on.sleep(1, 2)
        on.fabric.resume(owner)
        on.sleep(1.5, 2)


def _third_copy(on: Stage) -> None:
    """Once the fabric says `healthy`, a peer that was away must serve alone what it missed."""
    [victim] = on.some(1)
    with on.ailing(victim), on.away(victim):
        gateways = on.others(victim)
        puts = [on.probes.client.put(peer, on.rng.randbytes(100)) for peer in gateways * 5]
        on.sleep(11, 12)
    on.probes.client.close()
    on.until(
        "the fabric was healthy",
        lambda: on.probes.client.look(gateways[0], "health").get("condition") == "healthy",
    )
    with on.cut_off([victim]):
        for name in (put.target for put in puts if put.ok):
            if victim in on.probes.holders(gateways[0], f"chunks/{name}"):
                on.probes.client.get(victim, name, "healthy-has-three-copies")


def _bad_caches(on: Stage) -> None:
    """Every peer's cache is damaged under it, which may change no answer."""
    names = on.probes.recent_chunks(20)
    with on.unnoticed("the caches were damaged", on.peers):
        for peer in on.rng.sample(on.peers, 3) * 3:
            for name in names:
                on.probes.client.get(peer, name)
            for damaged in on.peers:
                on.fabric.damage_cache(damaged, on.rng)


def _new_address(on: Stage) -> None:
    """A running owner's machine gets another address, and then those of its fellow holders."""
    owner, *fellows = on.hot_holders()
    on.readdress(owner)
    on.sleep(6, 7)
    on.probes.recover()
    for peer in fellows:
        on.readdress(peer)
    on.sleep(6, 7)


def _all_move(on: Stage) -> None:
    """Every peer ends, and comes back under its DNS name at another address."""
    for peer in on.peers:
        on.end(peer)
        on.readdress(peer)
    on.fabric.start(*on.peers)


def _taken_over(on: Stage) -> None:
    """Every peer comes back where no view lists it, and waits for the order that `status` names."""
    assert on.router
    for peer in on.peers:
        on.end(peer)
        on.router.rename(peer)
        on.readdress(peer)
    on.fabric.start(*on.peers)
    on.sleep(5, 6)
    said = on.fabric.run(on.peers[0], "status").stdout
    on.expect(b"selvedge take-over" in said, f"`status` names no order: {said!r}")
    order = on.fabric.run(on.peers[0], "take-over")
    on.expect(order.returncode == 0, f"`take-over` failed: {order.stderr!r}")


def _nat(on: Stage) -> None:
    """Some peers can only dial out. They serve like any other, and through crashes and pauses."""
    assert on.router
    hidden = on.minority()
    on.fabric.stop(*hidden)
    with on.router.behind_nat(*hidden):
        on.fabric.start(*hidden)
        on.until(
            f"peers {hidden} knew that they are behind NAT",
            lambda: all(on.probes.client.look(it, "status").get("behind_nat") for it in hidden),
        )
        on.probes.recover()
        with on.unnoticed("some peers are behind NAT", on.peers):
            on.sleep(*PAST_GIVING_UP_S)
        on.rage(on.peers, cuts=False)
        on.probes.recover()


def _slow_body(on: Stage) -> None:
    """A chunk that keeps moving is not given up, though it takes longer than the deadline."""
    assert on.router
    host = on.fabric.spare()
    with on.router.narrowed(host, "600kbit"):
        on.history.delays += native.round_trip(on.fabric, host, on.rng.randbytes(1 << 20))


ANYWHERE: dict[str, Episode] = {
    "mere-crash": _mere_crash,
    "ownerless": _ownerless,
    "bad-caches": _bad_caches,
}
WITH_CUTS: dict[str, Episode] = {
    "hidden-rollback": _hidden_rollback,
    "dead-machine": _dead_machine,
    "third-copy": _third_copy,
    "new-address": _new_address,
    "all-move": _all_move,
    "taken-over": _taken_over,
    "nat": _nat,
    "slow-body": _slow_body,
}
