"""Episodes in which slots move, the roster changes, or an operator gives a peer up."""

from ..fabric import GRACE_S
from .stage import UNTIL_MOVES_S, Episode, Stage


def _drain(on: Stage) -> None:
    """Moves a peer's slots away and back, and kills some peer while they move."""
    [drained] = on.some(1)
    for order in ("drain", "undrain"):
        on.order(drained, drained, order)
        on.sleep(0, 3)
        victim = on.rng.choice(on.peers)
        on.fabric.kill(victim)
        on.fabric.start(victim)
        on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _moved_rollback(on: Stage) -> None:
    """Rolls a peer back to before its slots left it, while they are coming back."""
    [victim] = on.some(1)
    on.copy_disk(victim)
    on.order(victim, victim, "drain")
    on.probes.recover(at_least_s=UNTIL_MOVES_S)
    on.order(victim, victim, "undrain")
    on.sleep(0, UNTIL_MOVES_S)
    on.return_rolled_back(victim)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _mid_move(on: Stage) -> None:
    """Wipes or rolls back one peer while slots move to a joiner, and again as they move off."""
    [victim] = on.some(1)
    on.copy_disk(victim)
    joiner = on.fabric.join()
    on.probes.until_moving(victim)
    on.return_rolled_back(victim)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)
    leaver = on.rng.choice(on.peers)
    victim = on.rng.choice(on.others(leaver))
    on.insist(joiner, leaver, "remove")
    on.probes.until_moving(victim)
    on.return_wiped(victim)
    on.see_off(leaver)


def _replace(on: Stage) -> None:
    """One peer joins and another is removed, dead or alive, each in a storm."""
    [leaver] = on.some(1)
    joiner = on.fabric.join()
    on.sleep(0, 3)
    on.rage(on.peers)
    on.probes.recover()
    if dead := on.rng.random() < 0.3:
        on.fabric.kill(leaver)
    on.insist(joiner, leaver, "remove")
    on.sleep(0, 2)
    on.rage(on.others(leaver))
    if dead:
        # Restarts while a peer is dead are documented to make views and slots wait for it. Every
        # other disk is whole, so giving it up must lose nothing. `bury` gets no such help.
        on.until_answers(joiner)
        on.order(joiner, leaver, "declare-lost")
    on.see_off(leaver, dead=dead)


def _bury(on: Stage) -> None:
    """Removes a dead peer amid cuts and pauses. Nobody restarts, so nothing may wait for it."""
    [leaver] = on.some(1)
    joiner = on.fabric.join()
    on.probes.recover(at_least_s=on.rng.choice([0, UNTIL_MOVES_S]))
    on.fabric.kill(leaver)
    on.insist(joiner, leaver, "remove")
    on.rage(on.others(leaver), kills=False)
    on.see_off(leaver, dead=True)


def _unsettled(on: Stage) -> None:
    """Removes a peer while two others, back from past the grace time, take no slots yet."""
    leaver, *returners = on.rng.sample(on.peers, 3)
    for returner in returners:
        on.fabric.kill(returner)
        on.sleep(GRACE_S + 1, GRACE_S + 3)
        on.fabric.start(returner)
        on.probes.recover()
    joiner = on.fabric.join()
    on.probes.recover()
    on.insist(joiner, leaver, "remove")
    on.see_off(leaver)


def _declare(on: Stage) -> None:
    """One holder is wiped as another crashes. Giving up the first must lose nothing."""
    wiped, crashed, _ = on.rng.sample(on.hot_holders(), 3)
    on.fabric.kill(wiped, crashed)
    on.fabric.wipe(wiped)
    on.fabric.start(wiped, crashed)
    on.sleep(3, 8)
    on.until("the order was taken", lambda: on.order(crashed, wiped, "declare-lost") == 200)


def _dither(on: Stage) -> None:
    """An operator drains and undrains a role's holders faster than slots move, amid pauses."""
    holders = on.hot_holders()
    for _ in range(12):
        about, paused = on.rng.choice(holders), on.rng.choice(on.peers)
        on.order(about, about, on.rng.choice(["drain", "undrain"]))
        on.sleep(0, 0.5)
        on.fabric.pause(paused)
        on.sleep(0, on.rng.choice([0.3, 0.3, 0.3, 7]))
        on.fabric.resume(paused)
    for peer in holders:
        on.insist(peer, peer, "undrain")
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _ghost(on: Stage) -> None:
    """A removed owner starts again from a copy of its old folder, as its old fellows restart."""
    leaver, *fellows = on.hot_holders()
    on.copy_disk(leaver)
    on.insist(on.fabric.join(), leaver, "remove")
    on.until(f"peer {leaver} left", lambda: leaver in on.fabric.exited())
    on.sleep(0, 2)
    on.fabric.kill(*fellows)
    on.fabric.start_ghost(leaver)
    on.sleep(0, 4)
    on.fabric.start(*fellows)
    on.see_off(leaver)


EPISODES: dict[str, Episode] = {
    "drain": _drain,
    "moved-rollback": _moved_rollback,
    "mid-move": _mid_move,
    "replace": _replace,
    "bury": _bury,
    "unsettled": _unsettled,
    "dither": _dither,
    "ghost": _ghost,
    "declare": _declare,
}
