#!/usr/bin/env python3
"""Measures a hot role on live peers, whose holders are short of CPU.

`selvedge run` starts a peer and a client in each of many sites. They ask one role at a low rate for
6 s, and its holders, the three busiest peers, then get a CPU quota each. Then the full rate begins.
It needs root, and prints one line of JSON.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from goodput import cgroups, set_quota, unless_ended
from one_machine_run import LEAD

CALM = 6
SCENARIO = """name = "hot-role"
duration = "{duration}s"
fabric = {{ peers = {args.sites}, sites = {args.sites}, roles = 1, slots = 64 }}
load = {{ rate = 150, preload_chunks = 0, mix = {{ role_read = 74, role_write = 26 }} }}
phase = [{{ at = "{calm}s", rate = {args.rate} }}]
"""


def peers_of(runner: int) -> list[int]:
    children = Path(f"/proc/{runner}/task/{runner}/children").read_text().split()
    return [int(pid) for pid in children if "\0peer\0" in Path(f"/proc/{pid}/cmdline").read_text()]


def cpu_nanos(pid: int) -> int:
    total = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with unless_ended():
            total += int((thread / "schedstat").read_text().split()[0])
    return total


def squeeze(runner: int, groups: list[Path], args: argparse.Namespace) -> list[float]:
    """Holds the quotas during the full rate, and gives the cores that each holder used."""
    peers, begin = peers_of(runner), time.monotonic() + LEAD

    def used_until(second: float) -> dict[int, int]:
        before = {pid: cpu_nanos(pid) for pid in peers}
        time.sleep(max(0, begin + second - time.monotonic()))
        return {pid: cpu_nanos(pid) - before[pid] for pid in peers}

    used_until(1)
    calm = used_until(CALM - 1)
    holders = sorted(peers, key=calm.__getitem__, reverse=True)[: len(groups)]
    for pid, group in zip(holders, groups, strict=True):
        (group / "cgroup.procs").write_text(str(pid))
        set_quota(group, args.quota)
    used_until(CALM)
    used = used_until(CALM + args.seconds)
    for group in groups:
        set_quota(group, None)
    return [round(used[pid] / 1e9 / args.seconds, 3) for pid in holders]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--rate", type=int, default=2500, help="calls a second")
    parser.add_argument("--quota", type=float, default=0.15, help="cores for each holder")
    parser.add_argument("--seconds", type=int, default=15)
    args = parser.parse_args()
    cores = list[float]()
    with tempfile.TemporaryDirectory() as folder, cgroups(3) as groups:
        scenario, output = Path(folder, "scenario.toml"), Path(folder, "report.json")
        scenario.write_text(SCENARIO.format(args=args, calm=CALM, duration=CALM + args.seconds))
        command = [args.program, "run", scenario, "--json", "--keep", Path(folder, "run")]
        with output.open("w") as file:
            runner = subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE)
        try:
            for line in runner.stderr or ():
                if line.startswith(b"loading for"):
                    cores = squeeze(runner.pid, groups, args)
        finally:
            runner.terminate()
            runner.wait()
        report = json.loads(output.read_text())
    figures = report["goodput"]["phases"][-1]["all"] | {
        "holder_cores": cores,
        "write_p99_ms_by_second": [round(it) for it in report["p99_ms_by_second"]["role_write"]],
        "violations": sorted({violation["promise"] for violation in report["violations"]}),
    }
    print(json.dumps(figures | {key: report[key] for key in ("generation_changes", "views")}))


if __name__ == "__main__":
    main()
