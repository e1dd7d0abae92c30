"""One run: found a fabric, load it, put it through episodes of faults, and read everything back."""

import random
import resource
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from .disks import make_disks
from .episodes import AIMED, EPISODES, WITH_DISKS, schedule
from .episodes.stage import Stage
from .fabric import Fabric, Founding
from .history import History
from .load import Load
from .machine import noting_stalls
from .network import Router, loopback
from .probes import Probes, StuckError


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
    couriers: bool
    wan: bool
    founding: Founding


def run(plan: Plan, folder: Path, history: History) -> None:
    """Fills in the history. No process or namespace is left when it returns or raises."""
    # Every client may keep a connection to every peer.
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    with ExitStack() as cleanup:
        router = Router(plan.peers + 1, cleanup) if plan.namespaces else None
        hosts = router.hosts if router else loopback(plan.peers + 1)
        own_disks = (WITH_DISKS | AIMED).keys() & plan.faults
        # Loop devices can all stall while the disk under them does not, so one more is watched.
        disks = make_disks(folder / "disks", len(hosts) + 1, cleanup) if own_disks else []
        fabric = Fabric(
            plan.binary, folder, hosts, disks, history, plan.founding, couriers=plan.couriers
        )
        if router and plan.wan:
            router.spread(fabric.sites, plan.seed, cleanup)
        load = Load(fabric, history, plan.seed, plan.rate)
        probes = Probes(fabric, history, plan.seed)
        stage = Stage(fabric, router, probes, load, history, random.Random(f"{plan.seed}/faults"))
        cleanup.enter_context(noting_stalls(disks[-1].path if disks else folder, fabric.note))
        # These run last to first: once the peers are dead, no client waits for an answer.
        for step in (probes.client.close, load.finish, fabric.close, load.stop):
            cleanup.callback(step)
        try:
            fabric.start(*fabric.peers)
            aimed = AIMED.get(plan.faults[0])
            if aimed and aimed.prelude:
                aimed.prelude(stage)
            probes.recover()
            probes.seed_chunks()
            load.start()
            for name in schedule(plan.faults, stage.rng, plan.seconds):
                fabric.note(f"episode {name}")
                stage.sleep(0.3, 1.5)
                (aimed.episode if aimed else EPISODES[name])(stage)
                probes.recover()
            fabric.note("the calm")
            with stage.unnoticed("the last fault", fabric.peers):
                probes.recover(at_least_s=plan.calm, settled=True)
            load.finish()
            probes.read_back(fabric.peers, "read-back")
            probes.read_back_deletions(load.publisher.names)
            for mayfly in load.mayflies:
                mayfly.read(probes.client, fabric.peers[0], stage.rng)
            lost = random.Random(plan.seed).choice(fabric.peers)
            fabric.kill(lost)
            probes.read_back([peer for peer in fabric.peers if peer != lost], "one-holder-lost")
        except StuckError:
            history.crashes.append("the run ended early, because the fabric did not recover")
