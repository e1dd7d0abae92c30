"""A named token's rights, quota and revocation, while the peers that keep them fail."""

import json
import time

from .stage import Aimed, Stage

_QUOTA, _VALUE_BYTES = 2_000_000, 50_000
_BINDS_S = 30


def _append(on: Stage, peer: int, token: str, role: str, size: int = 1) -> int:
    body, header = json.dumps({"value": "x" * size}).encode(), {"Authorization": f"Bearer {token}"}
    on.probes.client.close()
    return on.probes.client.exchange(peer, "POST", f"/v1/roles/{role}/append", body, header)[0]


def _named_token(on: Stage) -> None:
    def admin(*words: str) -> str:
        ran = on.fabric.run(on.peers[0], "token", *words, "--json")
        on.expect(ran.returncode == 0, f"token {words} failed: {ran.stderr!r}")
        return str(json.loads(ran.stdout).get("token"))

    token = admin("create", "weather", "--write=list/weather-*", f"--quota={_QUOTA}")
    listed = on.ask("GET", "/v1/stored-roles?kind=token-directory")["roles"]
    statuses: list[int] = []

    def fill(peers: list[int]) -> None:
        for _ in range(20):
            role = f"list/weather-{on.rng.randrange(4)}"
            statuses.append(_append(on, on.rng.choice(peers), token, role, _VALUE_BYTES))
        foreign = _append(on, on.rng.choice(peers), token, "list/other")
        on.expect(foreign in (403, 503), f"a call outside the patterns got {foreign}")

    def keeper() -> int:
        return on.probes.holders(on.peers[0], f"roles/{listed[0]['role']}")[0]

    fill(on.peers)
    with on.away(victim := keeper()):
        fill(on.others(victim))
    on.probes.recover()
    fill(on.peers)
    stored = statuses.count(200) * _VALUE_BYTES
    on.expect(_QUOTA * 0.7 < stored <= _QUOTA and statuses[-1] == 403, f"a quota gave {statuses}")

    admin("revoke", "weather")
    token = admin("create", "weather", "--write=list/weather-*")

    def answers() -> set[int]:
        return {_append(on, peer, token, "list/weather-0") for peer in on.peers}

    on.until("every gateway took the new token", lambda: answers() == {200})
    admin("revoke", "weather")
    binds = time.monotonic() + _BINDS_S
    with on.away(keeper()):
        on.sleep(3, 8)
    on.probes.recover()
    time.sleep(max(binds - time.monotonic(), 0))
    late = answers()
    on.expect(late == {401}, f"{_BINDS_S} s after its revocation, a token got {late}")


AIMED = {"named-token": Aimed(_named_token, peers=5, slots=64, grace_s=600)}
