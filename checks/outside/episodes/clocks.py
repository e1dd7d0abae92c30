"""An aimed episode in which wall clocks are wrong by days. It needs libfaketime."""

import json
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from ..client import Client
from ..judge.views import RECOVERY_S
from ..processes import SetupError
from .stage import Aimed, Stage, nothing

# A role forgets no key while it has at most 100,000.
_KEYS, _CALLERS = 101_000, 8


def _wrong_clocks(on: Stage) -> None:
    """A role has keys that it may forget after 24 hours. No jump of the clocks may hasten that.

    This goes before the load, whose timers follow the wall clock, and would be days late.
    """
    library = next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"), None)
    if not library:
        raise SetupError("can't find libfaketime")
    path, answers = "/v1/roles/runaway/keyed/count", dict[str, int]()

    def call(keys: list[str]) -> None:
        with closing(Client(on.fabric, on.history)) as client:
            for key in keys:

                def is_answered(key: str = key) -> bool:
                    head = {"Idempotency-Key": key}
                    status, _, body = client.exchange(gateway, "POST", path, b"", head)
                    if status == 200:
                        first = answers.setdefault(key, now := json.loads(body))
                        on.expect(first == now, f"the key {key} got {first}, and then {now}")
                    return status == 200

                on.until(f"the key {key} was answered", is_answered)

    on.probes.is_well_within(RECOVERY_S)
    gateway = on.probes.holders(on.peers[0], "roles/runaway/keyed")[0]
    oldest, rest = [f"old-{n}" for n in range(20)], [str(n) for n in range(_KEYS)]
    call(oldest)
    with ThreadPoolExecutor(_CALLERS) as pool:
        list(pool.map(call, (rest[n::_CALLERS] for n in range(_CALLERS))))
    with tempfile.TemporaryDirectory() as folder:
        offset = Path(folder, "offset")
        faked = ["env", f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={offset}"]
        faked += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        for n, days in enumerate(["+2d", "-2d", "+30d", "+0d", "-3d", "+3d"]):
            on.fabric.note(f"the clocks are off by {days}")
            Path(folder, "next").write_text(days)
            Path(folder, "next").rename(offset)
            # Every other jump is under running peers.
            if n % 2 == 0:
                on.fabric.kill(*on.peers)
                on.fabric.start(*on.peers, under=faked)
            on.sleep(3, 3)
            on.expect(on.probes.is_well_within(RECOVERY_S), f"the fabric is unwell at {days}")
            call([f"new-{n}-{m}" for m in range(20)] + oldest + rest[:20])
        on.fabric.stop(*on.peers)
    on.fabric.start(*on.peers)
    call([*answers][:100] + [*answers][-120:])
    count = on.ask("POST", path)
    on.expect(count == len(answers) + 1, f"{len(answers)} keys ran {count - 1} times")


AIMED: dict[str, Aimed] = {
    "wrong-clocks": Aimed(nothing, peers=3, slots=64, needs="couriers", prelude=_wrong_clocks)
}
