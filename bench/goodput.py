#!/usr/bin/env python3
"""Measures timely answers against offered load, on hosts that are short of CPU.

`selvedge run` puts 64 peers in 7 sites on an ordinary internet. During the load, each four peers
share a cgroup with a CPU quota. The clients and the relay have cores of their own, and data is in
memory. It needs root, iproute2 and two cores, and prints one line of JSON for each run.
Loads are multiples of --capacity, and every run ends at 0.5x.

  stairs     0.5x, 0.8x, 1x, 1.5x, 2x and 4x for 15 s each, or as in `stairs:1/2/3`.
             Each step's last 10 s count.
  steady:X   X for 25 s, of which the last 20 count.
  fault:X    X for 37 s. The largest site loses power 7 s in, and returns 13 s later.
             The 30 s from the loss count, without that site's clients while it is dark.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from one_machine_run import LEAD

PER_HOST, PERIOD_US = 4, 20_000
WARM, LOSS, RETURN = 8, 15, 28
# A restarted peer runs outside its cgroup for at most this long.
TICK = 0.01
RECOVERED = 0.98
COPIED = [
    "longest_role_gap_ms",
    "view_convergence_ms",
    "views",
    "running_marked_down",
    "generation_changes",
    "acknowledged_lost",
    "longest_send_lag_ms",
    "per_request",
]

SCENARIO = """name = "goodput"
duration = "{duration}s"

[fabric]
peers = {peers}
sites = {args.sites}
largest_site = {args.largest}
roles = {roles}

[network]
profile = "ordinary"
region_rtt_ms = [[10, 25, 80, 120], [25, 10, 70, 105], [80, 70, 10, 50], [120, 105, 50, 10]]
keep_links = "4s"

[load]
rate = {rate}
preload_chunks = {args.chunks}
mix = {{ chunk_get = 70, chunk_put = 3, role_read = 20, role_write = 7 }}
chunk_sizes = {{ "1KiB" = 40, "4KiB" = 25, "16KiB" = 25, "64KiB" = 9, "256KiB" = 1 }}
chunk_skew = 0.9
role_skew = 0.9
read_recent = 0.05

[sim]
cpu_cost_percent = 300
cache_kib = {cache_kib}
sync_us = 100

[sim.host]
{hosts}
packet_us = 55
megabyte_us = 3400
handshake_us = 800
view_us = 1000
"""


class Plan:
    """One run's scenario, and the windows of it that count."""

    def __init__(self, name: str, args: argparse.Namespace) -> None:
        kind, _, level = name.partition(":")
        if kind == "stairs":
            levels = [float(x) for x in (level or "0.5/0.8/1/1.5/2/4").split("/")]
            phases = {WARM + 15 * n: x for n, x in enumerate(levels)}
            self.windows = [(x, at + 5, at + 15) for at, x in phases.items()]
        elif kind in ("steady", "fault") and level:
            phases = {WARM: float(level)}
            low, high = (LOSS, LOSS + 30) if kind == "fault" else (WARM + 5, WARM + 25)
            self.windows = [(float(level), low, high)]
        else:
            sys.exit(f"no such run: {name}")
        self.drop = self.windows[-1][2]
        self.duration: int = self.drop + args.tail
        self.peers: int = args.largest + args.others * (args.sites - 1)
        hosts = f"machine_cores = {len(args.peer_cpus)}"
        if args.quota:
            hosts = f"peers = {PER_HOST}\nslowness_percent = {[round(100 / args.quota)] * 2}"
        self.text = SCENARIO.format(
            args=args,
            duration=self.duration,
            peers=self.peers,
            roles=3 * self.peers,
            rate=args.capacity / 2,
            cache_kib=1024 * args.cache_mib,
            hosts=hosts,
        )
        # The report counts by phase, so each window begins one.
        phases |= {low: x for x, low, _ in self.windows} | {self.drop: 0.5}
        for at, x in sorted(phases.items()):
            self.text += f'\n[[phase]]\nat = "{at}s"\nrate = {args.capacity * x}\n'
        for fault in ("power_loss", "partition") if kind == "fault" else ():
            self.text += f'\n[[fault]]\nat = "{LOSS}s"\nkind = "{fault}"\nwho = "site:0"\n'
            self.text += f'lasts = "{RETURN - LOSS}s"\n'


def cpus(text: str) -> set[int]:
    spans = [part.split("-") for part in text.split(",")]
    return {cpu for span in spans for cpu in range(int(span[0]), int(span[-1]) + 1)}


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def pin(pid: int, allowed: set[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), allowed)


def unless_ended() -> contextlib.suppress:
    return contextlib.suppress(FileNotFoundError, ProcessLookupError)


@contextlib.contextmanager
def cgroups(count: int) -> Iterator[list[Path]]:
    root = Path("/sys/fs/cgroup")
    root = root if (root / "cgroup.controllers").exists() else root / "cpu"
    groups = [root / f"goodput-{os.getpid()}-{host}" for host in range(count)]
    try:
        for group in groups:
            group.mkdir()
        yield groups
    finally:
        for group in filter(Path.exists, groups):
            while (group / "cgroup.procs").read_text():
                time.sleep(TICK)
            group.rmdir()


def set_quota(group: Path, cores: float | None) -> None:
    micros = cores and round(cores * PERIOD_US)
    if (group / "cpu.max").exists():
        (group / "cpu.max").write_text(f"{micros or 'max'} {PERIOD_US}")
    else:
        (group / "cpu.cfs_period_us").write_text(str(PERIOD_US))
        (group / "cpu.cfs_quota_us").write_text(str(micros or -1))


class Hosts:
    """Keeps the runner's peers on their hosts, and meters them and the rest."""

    def __init__(self, runner: int, groups: list[Path], args: argparse.Namespace) -> None:
        self.runner, self.groups, self.args = runner, groups, args
        self.is_peer = {runner: False}
        self.used: dict[int, float] = {}

    def confine_newcomers(self) -> None:
        children = Path(f"/proc/{self.runner}/task/{self.runner}/children").read_text()
        for pid in set(map(int, children.split())) - set(self.is_peer):
            with unless_ended():
                command = Path(f"/proc/{pid}/cmdline").read_text()
                if peer := re.search(r"\0peer\0.*?/peer-(\d+)/", command):
                    if self.groups:
                        group = self.groups[int(peer[1]) // PER_HOST]
                        (group / "cgroup.procs").write_text(str(pid))
                    pin(pid, self.args.peer_cpus)
                    self.is_peer[pid] = True
                elif "load-worker" in command:
                    pin(pid, self.args.rig_cpus)
                    self.is_peer[pid] = False

    def meter(self) -> list[float]:
        """The CPU seconds so far of the peers, and of the clients with the relay."""
        sums = {True: 0.0, False: 0.0}
        for pid, is_peer in self.is_peer.items():
            with unless_ended():
                self.used[pid] = cpu_seconds(pid)
            sums[is_peer] += self.used.get(pid, 0)
        return list(sums.values())

    def squeeze(self, seconds: int) -> list[list[float]]:
        """Holds the quotas during the load alone, and gives a reading for each second."""
        begin, readings = time.monotonic() + LEAD, list[list[float]]()
        pin(self.runner, self.args.rig_cpus)
        for group in self.groups:
            set_quota(group, self.args.quota)
        while len(readings) <= seconds:
            self.confine_newcomers()
            if time.monotonic() >= begin + len(readings):
                readings.append(self.meter())
            time.sleep(TICK)
        for group in self.groups:
            set_quota(group, None)
        for pid in self.is_peer:
            with unless_ended():
                pin(pid, os.sched_getaffinity(0))
        return readings


def perform(plan: Plan, folder: Path, args: argparse.Namespace) -> list[list[float]]:
    """Leaves `report.json` in `folder`, and gives a live run's readings of CPU."""
    (folder / "scenario.toml").write_text(plan.text)
    common = [str(folder / "scenario.toml"), "--json", f"--seed={args.seed}"]
    readings = list[list[float]]()
    with (folder / "report.json").open("w") as report:
        if args.sim:
            subprocess.run([args.program, "sim", *common], stdout=report)
            return readings
        command = [args.program, "run", *common, "--keep", folder / "run"]
        env = os.environ | {"SELVEDGE_PEER_CACHE_MIB": str(args.cache_mib)}
        with cgroups(-(-plan.peers // PER_HOST) if args.quota else 0) as groups:
            runner = subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, env=env)
            try:
                for line in runner.stderr or ():
                    sys.stderr.write(line.decode())
                    if line.startswith(b"loading for"):
                        readings = Hosts(runner.pid, groups, args).squeeze(plan.duration)
            finally:
                runner.terminate()
                runner.wait()
    return readings


def measure(name: str, folder: Path, args: argparse.Namespace) -> dict[str, Any]:
    plan = Plan(name, args)
    readings = perform(plan, folder, args)
    report = json.loads((folder / "report.json").read_text() or "{}")
    if "goodput" not in report:
        sys.exit(f"{name} did not finish: {report.get('error', 'it left no report')}")
    goodput, steps = report["goodput"], []
    for level, low, high in plan.windows:
        phase = next(phase for phase in goodput["phases"] if phase["from_s"] == low)
        step: dict[str, Any] = {"load": level}
        for key, value in phase["all"].items():
            step[key] = value and round(value if key.endswith("_ms") else value / (high - low))
        step["timely_percent"] = {
            kind: round(100 * it["timely"] / max(it["sent"], 1), 1)
            for kind, it in {"all": phase["all"], **phase["kinds"]}.items()
        }
        for n, key in enumerate(("peer_cores", "rig_cores") if readings else ()):
            step[key] = round((readings[high][n] - readings[low][n]) / (high - low), 2)
        steps.append(step)
    seconds = list(zip(goodput["timely_by_second"], goodput["sent_by_second"], strict=True))
    tail = enumerate(seconds[plan.drop :], 1)
    recovery = max((n for n, (timely, sent) in tail if timely < RECOVERED * sent), default=0)
    return {
        "run": name,
        "steps": steps,
        "recovery_s": recovery if recovery < args.tail - 1 else f"over {args.tail}",
        **{key: report.get(key) for key in COPIED},
        "violations": sorted({violation["promise"] for violation in report["violations"]}),
        "timely_percent_by_second": " ".join(str(100 * a // max(b, 1)) for a, b in seconds),
    }


def main() -> None:
    own = sorted(os.sched_getaffinity(0))
    plain = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=plain)
    add = parser.add_argument
    add("program")
    add("--runs", default="stairs,fault:1,fault:2,fault:4")
    add("--capacity", type=int, default=3000, help="requests a second that count as 1x")
    add("--quota", type=float, default=0.1, help="cores for each host; with 0, all share all")
    add("--peer-cpus", type=cpus, default=set(own[: len(own) // 2]), help="default: half of ours")
    add("--rig-cpus", type=cpus, default=set(own[len(own) // 2 :]), help="for clients and relay")
    add("--sites", type=int, default=7)
    add("--largest", type=int, default=16, help="peers at site 0, a multiple of 4")
    add("--others", type=int, default=8, help="peers at each other site, a multiple of 4")
    add("--chunks", type=int, default=2000)
    add("--cache-mib", type=int, default=1, help="small, so that hits don't climb step by step")
    add("--tail", type=int, default=30, help="seconds at 0.5x at the end")
    add("--seed", type=int, default=1)
    add("--keep", type=Path, help="a folder, best in memory, for scenarios, reports and logs")
    add("--sim", action="store_true", help="run the same in the simulator, which needs no root")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    has_failed = False
    for name in args.runs.split(","):
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            folder = (args.keep or Path(scratch)) / re.sub("[:/]", "-", name)
            folder.mkdir(parents=True)
            result = measure(name, folder, args)
        print(json.dumps(result), flush=True)
        has_failed |= bool(result["violations"])
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
