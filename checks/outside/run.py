"""One run: found a fabric, load it, put it through episodes of faults, and read everything back."""

import random
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from .combinations import Combinations
from .fabric import Fabric
from .history import History
from .load import Load
from .machine import noting_stalls
from .network import Router, loopback
from .probes import Probes, StuckError

_LISTS = 16


@dataclass
class Plan:
    """What the command line asked for."""

    binary: Path
    peers: int
    seed: int
    seconds: float
    rate: float
    calm: float
    faults: list[str]
    namespaces: bool


def run(plan: Plan, folder: Path, history: History) -> None:
    """Fills in the history. No process or namespace is left when it returns or raises."""
    with ExitStack() as cleanup:
        router = Router(plan.peers + 1, cleanup) if plan.namespaces else None
        hosts = router.hosts if router else loopback(plan.peers + 1)
        fabric = Fabric(plan.binary, folder, hosts, _LISTS, history)
        load = Load(fabric, history, plan.seed, plan.rate)
        probes = Probes(fabric, history, plan.seed)
        faults = Combinations(fabric, router, probes, load, history, plan.seed)
        cleanup.enter_context(noting_stalls(folder, fabric.note))
        # These run last to first: once the peers are dead, no client waits for an answer.
        for step in (probes.client.close, load.finish, fabric.close, load.stop):
            cleanup.callback(step)
        try:
            fabric.start(*fabric.peers)
            probes.recover()
            probes.seed_chunks()
            load.start()
            end = time.monotonic() + plan.seconds
            for done, episode in enumerate(faults.schedule(plan.faults), 1):
                faults.run(episode)
                probes.recover()
                if done >= len(plan.faults) and time.monotonic() >= end:
                    break
            probes.recover(at_least_s=plan.calm)
            load.finish()
            probes.read_back(fabric.peers, "read-back")
            lost = random.Random(plan.seed).choice(fabric.peers)
            fabric.kill(lost)
            probes.read_back([peer for peer in fabric.peers if peer != lost], "one-holder-lost")
        except StuckError:
            history.crashes.append("the run ended early, because the fabric did not recover")
