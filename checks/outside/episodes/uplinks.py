"""A peer's cap on what it sends, against its machine's own counters, and a thin line."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from subprocess import check_output

from ..client import Client
from .stage import Aimed, Stage

_CAP_MBIT = 20
# The counters include headers and TCP's acknowledgements.
_SLACK = 1.15
_SPAN_S, _SPANS = 5, 6


def _sent_mbit(on: Stage, peer: int) -> float:
    links = json.loads(check_output([*on.fabric.hosts[peer].enter, "ip", "-s", "-j", "link"]))
    return 8e-6 * sum(int(it["stats64"]["tx"]["bytes"]) for it in links if it["ifname"] != "lo")


def _max_upload(on: Stage) -> None:
    """A capped peer serves downloads, while a wiped peer refills from it and one other."""
    capped, wiped, other = on.rng.sample(on.peers, 3)
    puts = [on.probes.client.put(other, on.rng.randbytes(500_000)) for _ in range(60)]
    on.restart_with(f"--max-upload={_CAP_MBIT}Mbit/s", [capped])
    end = time.monotonic() + _SPAN_S * _SPANS

    def download(name: str) -> None:
        with closing(Client(on.fabric, on.history)) as client:
            while time.monotonic() < end:
                client.get(capped, name, owed="a capped peer serves")

    def rate() -> float:
        start, before = time.monotonic(), _sent_mbit(on, capped)
        time.sleep(_SPAN_S)
        return round((_sent_mbit(on, capped) - before) / (time.monotonic() - start), 1)

    with ThreadPoolExecutor(4) as pool:
        downloads = [pool.submit(download, put.target) for put in puts[:4]]
        rates = [rate()]
        on.return_wiped(wiped)
        rates += [rate() for _ in range(_SPANS - 1)]
        for done in downloads:
            done.result()
    on.fabric.note(said := f"with a cap of {_CAP_MBIT} Mbit/s, peer {capped} sent {rates}")
    on.expect(_CAP_MBIT / 2 < max(rates) < _CAP_MBIT * _SLACK, said)


def _thin_line(on: Stage) -> None:
    """One site's line is narrowed with no setting, and the others then read all that they can."""
    assert on.router
    thin, reader = on.rng.sample(on.peers, 2)
    names = [on.probes.client.put(reader, on.rng.randbytes(300_000)).target for _ in range(24)]

    def noted() -> list[str]:
        rows = on.fabric.run(reader, "peers").stdout.decode().splitlines()
        return [row.split()[0] for row in rows if "uplink has" in row]

    def download(name: str) -> None:
        with closing(Client(on.fabric, on.history)) as client:
            for peer in on.others(thin) * 3:
                client.get(peer, name, owed="a thin line holds no reader up")

    with on.router.narrowed(thin, "8mbit"):
        on.fabric.stop(thin)
        on.fabric.start(thin)
        on.probes.recover()
        on.expect_within(60, "the thin line was noted", lambda: on.fabric.name(thin) in noted())
        with on.unsuspected("load on a thin line", on.peers), ThreadPoolExecutor(8) as pool:
            list(pool.map(download, names))
        on.expect((found := noted()) == [on.fabric.name(thin)], f"{found} are noted as thin")


AIMED: dict[str, Aimed] = {
    "max-upload": Aimed(_max_upload, peers=3, slots=64, grace_s=600),
    "thin-line": Aimed(_thin_line, peers=5, slots=64, grace_s=600, wan=True),
}
