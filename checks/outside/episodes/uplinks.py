"""A peer's cap on what it sends, against its machine's own counters."""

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


AIMED: dict[str, Aimed] = {"max-upload": Aimed(_max_upload, peers=3, slots=64, grace_s=600)}
