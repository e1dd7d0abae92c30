"""Volunteers' hosts: the limits in their credentials, and their revocation under load."""

import time

from ..history import Cut
from .stage import UNTIL_MOVES_S, Aimed, Stage

# The exit codes of a peer that is refused, of a bad option, and of a peer that is revoked.
_REFUSED, _MISUSED, _REVOKED = 1, 2, 3
# Links to a revoked host end in one view, and it must then dial to learn why.
_LEARNS_S = 30
_SIZE, _CHUNK, _EXPIRES_S = 80_000_000, 1_000_000, 15


def _try_to_revoke(on: Stage, through: int, host: str) -> bool:
    ran = on.fabric.run(through, "revoke", host)
    on.fabric.note(f"revoke {host}: {ran.returncode} {ran.stdout + ran.stderr!r}")
    return ran.returncode == 0


def _revoke(on: Stage, through: int, host: str) -> None:
    on.until(f"{host} was revoked", lambda: _try_to_revoke(on, through, host))


def _host(on: Stage, peer: int) -> str:
    return on.fabric.name(peer).rpartition("-")[0]


def _expect_exit(on: Stage, peer: int, *due: int) -> None:
    code = on.fabric.await_exit(peer, _LEARNS_S)
    on.expect(code in due, f"{on.fabric.name(peer)} ended with {code}, and not {due}")


def _revoked_hosts(on: Stage) -> None:
    """Revokes a busy owner, one behind a cut, and a host of two that slots are moving to."""
    owner, fellow, _ = on.hot_holders()
    on.snapshot(owner)
    _revoke(on, fellow, _host(on, owner))
    on.rage(on.others(owner), kills=False)
    _expect_exit(on, owner, _REVOKED)
    on.fabric.roll_back(owner)
    on.fabric.start(owner)
    start = time.monotonic()
    _expect_exit(on, owner, _REVOKED)
    on.history.cuts.append(Cut([owner], start, time.monotonic(), False))
    on.see_off(owner, dead=True)

    owner, fellow, _ = on.hot_holders()
    with on.cut_off([owner]):
        _revoke(on, fellow, _host(on, owner))
        on.sleep(0, 6)
    _expect_exit(on, owner, _REVOKED)
    on.see_off(owner, dead=True)

    stayers = on.peers
    on.fabric.authority("issue", "--host=pair", "--peers=2")
    pair = [on.fabric.start_issued("pair", owner, number) for number in range(2)]
    on.until_up(len(on.peers), stayers[0])
    on.probes.until_moving(stayers[0])
    _revoke(on, stayers[0], "pair")
    for peer in pair:
        _expect_exit(on, peer, _REVOKED)
        on.fabric.forget(peer)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)


def _revoked_keeper(on: Stage) -> None:
    """One holder misses writes and another loses them. The third must outlast their repair."""
    keeper, absent, wiped = on.rng.sample(on.hot_holders(), 3)
    through, host = on.others(keeper, absent, wiped)[0], _host(on, keeper)
    on.fabric.kill(absent)
    on.sleep(6, 8)
    on.expect(not _try_to_revoke(on, through, host), "a host was revoked beside a dead holder")
    on.fabric.pause(keeper)
    on.return_wiped(wiped)
    on.fabric.start(absent)
    for _ in range(2):
        on.expect(not _try_to_revoke(on, through, host), "the only copies' host was revoked")
    on.fabric.resume(keeper)
    _revoke(on, through, host)
    _expect_exit(on, keeper, _REVOKED)
    on.see_off(keeper, dead=True)


def _invitations(on: Stage) -> None:
    """Hosts come revoked, late or in the wrong site. One that came in time outlasts its date."""
    founders, site = on.peers, on.fabric.spare()

    def turned_away(host: str, there: int, *due: int) -> None:
        peer = on.fabric.start_issued(host, there)
        _expect_exit(on, peer, *due)
        on.fabric.forget(peer)
        count = on.probes.client.look(founders[0], "status").get("peers")
        on.expect(count == len(founders), f"after {host} was turned away, {count} are members")

    said = on.fabric.run(founders[0], "revoke", "unwanted").stdout
    on.expect(b"no member" in said, f"revoking a host that had not joined gave {said!r}")
    on.fabric.authority("issue", "--host=unwanted")
    turned_away("unwanted", site, _REVOKED)
    on.fabric.authority("issue", "--host=late", "--expires=1s")
    on.sleep(3, 3)
    turned_away("late", site, _REFUSED)
    limits = f"--site=site{site}", f"--max-size={_SIZE}", f"--expires={_EXPIRES_S}s"
    on.fabric.authority("issue", "--host=bound", *limits)
    expired = time.monotonic() + _EXPIRES_S + 2
    turned_away("bound", 0, _MISUSED)
    bound = on.fabric.start_issued("bound", site)
    on.probes.recover(at_least_s=UNTIL_MOVES_S)
    for _ in range(2 * _SIZE // _CHUNK):
        on.probes.client.put(on.rng.choice(founders), on.rng.randbytes(_CHUNK))
    time.sleep(max(expired - time.monotonic(), 0))
    for _ in range(2):
        used = on.fabric.bytes_used(bound)
        on.expect(used <= _SIZE, f"a host that may have {_SIZE} bytes has {used}")
        on.return_wiped(bound)
        on.probes.recover(at_least_s=UNTIL_MOVES_S)


AIMED = {
    "revoked-hosts": Aimed(_revoked_hosts, peers=7, slots=64, grace_s=600, wan=True),
    "revoked-keeper": Aimed(_revoked_keeper, peers=7, grace_s=600),
    "invitations": Aimed(_invitations, peers=3, slots=64, grace_s=600),
}
