#!/usr/bin/env python3
"""Runs a scenario live at a given rate, and shows what the machine and the views did meanwhile."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path

from one_machine import fields, machine_ticks

# The runner announces the load this long before it begins.
LEAD = 0.5


def counters(folder: Path) -> dict[str, float]:
    """What the whole machine has done since it booted."""
    device = folder.stat().st_dev
    disk = Path(f"/sys/dev/block/{device >> 8}:{device & 255}/stat").read_text().split()
    lines = Path("/proc/net/snmp").read_text().splitlines()
    snmp = [line.split() for line in lines if line.startswith("Tcp:")]
    tcp = dict(zip(*snmp, strict=True))
    busy, ticks = machine_ticks()
    return {
        "busy%": busy,
        "ticks": ticks,
        "switches/ms": fields("/proc/stat")["ctxt"] / 1e3,
        "segments/ms": int(tcp["OutSegs"]) / 1e3,
        "dials": int(tcp["ActiveOpens"]),
        "writes": int(disk[4]),
        "flushes": int(disk[15]),
    }


def sample(folder: Path, start: float, seconds: int, rows: list[dict[str, float]]) -> None:
    for second in range(seconds + 1):
        time.sleep(max(start + second - time.time(), 0))
        rows.append(counters(folder))


def print_machine(rows: list[dict[str, float]]) -> None:
    steps = [{key: b[key] - a[key] for key in a} for a, b in pairwise(rows)]
    for step in steps:
        step["busy%"] *= 100 / max(step.pop("ticks"), 1)
    for key in steps[0] if steps else ():
        print(key, *(round(step[key]) for step in steps))


def print_views(folder: Path, start: float) -> None:
    """For each view: when one, half and 90% of the peers had it, and when its roles ran."""
    adopted, activated = (defaultdict[int, list[float]](list) for _ in range(2))
    changes, warnings = dict[int, str](), Counter[str]()
    for home in folder.glob("fabric/*/events"):
        view = 0
        for line in home.read_text().splitlines():
            if "ViewAdopted" in line or "Activated" in line:
                record = json.loads(line)
                view = record["what"].get("ViewAdopted", {}).get("version", view)
                times = adopted if "ViewAdopted" in line else activated
                times[view].append(record["at_us"] / 1e6 - start)
        log = home.with_name("log").read_text()
        for version, changed in re.findall(r"changed version=\D*(\d+) changed=\{(.*)\}", log):
            changes[int(version)] = re.sub('[":]', "", changed)
        warnings.update(re.sub(r"\d+", "N", w)[:90] for w in re.findall(r"WARN (.*)", log))

    def spread(times: list[float], last: float) -> str:
        times.sort()
        picks = (times[round(share * (len(times) - 1))] for share in (0, 0.5, last))
        return "/".join(f"{at:.1f}" for at in picks)

    for view in sorted(adopted):
        roles = activated[view] and f"{len(activated[view])} roles {spread(activated[view], 1)}"
        print(f"v{view}", spread(adopted[view], 0.9), changes.get(view, ""), roles or "")
    for warning, count in warnings.most_common(4):
        print(count, warning)


def print_profile(folder: Path, window: str, top: int) -> None:
    """The share of busy samples by thread and system call, and by function with its callees."""
    start = float((folder / "start").read_text())
    span = ",".join(f"{start + float(edge):.3f}" for edge in window.split(":"))
    command = ["perf", "script", "-i", str(folder / "perf.data"), "--no-inline", "--time", span]
    script = subprocess.run([*command, "-F", "comm,ip,sym"], capture_output=True, text=True)
    calls, within, own = Counter[str](), Counter[str](), Counter[str]()
    for stack in script.stdout.strip().split("\n\n"):
        thread, *frames = stack.splitlines() or [""]
        names = [frame.split(maxsplit=1)[-1] for frame in frames]
        if not names or thread.startswith("swapper"):
            continue
        entries = (re.match(r"__x64_sys_(.*)|asm_exc_(page_fault)", name) for name in names)
        entry = next((m[1] or m[2] for m in entries if m), "user")
        calls[f"{thread.strip()[:8]}:{entry}"] += 1
        short = ["::".join(re.findall(r"\w+", re.sub(r" as [^>]*", "", n))[-2:]) for n in names]
        own[short[0]] += 1
        within.update({s for s, name in zip(short, names, strict=True) if "selvedge" in name})
    total = max(calls.total(), 1)
    print(f"{window} s, {total} samples")
    for counter, count in ((calls, top // 3), (own, top // 3), (within, top)):
        print(*(f"{name} {100 * n / total:.1f}" for name, n in counter.most_common(count)), sep=",")


def run(args: argparse.Namespace) -> None:
    folder, text = args.dir, args.scenario.read_text()
    folder.mkdir()
    for key, value in (setting.split("=") for setting in args.set):
        text = re.sub(rf"(?m)^{key} = .*", f"{key} = {value}", text)
    if args.no_faults:
        text = text.split("[[fault]]")[0]
    for at, rate in (phase.split("=") for phase in args.phases):
        text += f'[[phase]]\nat = "{at}"\nrate = {rate}\n'
    (folder / "scenario.toml").write_text(text)
    command = [args.program, "run", folder / "scenario.toml", "--json", f"--seed={args.seed}"]
    command += ["--keep", folder / "run"]
    perf = ["perf", "record", "-qagF", "49", "-k", "realtime", "-o", str(folder / "perf.data")]
    helpers = [subprocess.Popen([*perf, "-B", "-N"])] if args.perf else []
    rows, notes, start = list[dict[str, float]](), list[str](), time.time()
    try:
        with (folder / "report.json").open("w") as output:
            runner = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
        alarm = threading.Timer(args.patience, runner.terminate)
        alarm.daemon = True
        alarm.start()
        for line in runner.stderr or ():
            if loading := re.match(r"loading for (\d+)", line):
                start = time.time() + LEAD
                if args.punctual:
                    os.setpriority(os.PRIO_PROCESS, runner.pid, -20)
                task = (folder, start, int(loading[1]), rows)
                threading.Thread(target=sample, args=task, daemon=True).start()
                helpers += [subprocess.Popen(["sha1sum", "/dev/zero"]) for _ in range(args.hogs)]
            elif not line.startswith(("founding", "reading")):
                notes.append(line.strip())
        runner.wait()
    finally:
        for helper in helpers:
            helper.send_signal(signal.SIGTERM)
            helper.wait()
    (folder / "start").write_text(str(start))
    print_views(folder / "run", start)
    print_machine(rows)
    print(*notes)
    shutil.rmtree(folder / "run")
    report = json.loads((folder / "report.json").read_text() or "null")
    if not report:
        raise SystemExit("the run did not finish")
    seconds = zip(*report["p99_ms_by_second"].values(), strict=True)
    print("p99/10ms", *(round(max(p99 or 0 for p99 in second) / 10) for second in seconds))
    sums = {k: sum(kind[k] for kind in report["requests"].values()) for k in ("sent", "failed")}
    wanted = "ok|calm|storm|longest|.*generation|view|slots|acknowledged|peer_cpu"
    figures = sums | {key: value for key, value in report.items() if re.match(wanted, key)}
    print(*(f"{key}={value}" for key, value in figures.items()))
    print(*(str(violation)[:120] for violation in report["violations"][:2]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, or for --profile an earlier run's")
    parser.add_argument("--scenario", type=Path, default=Path("scenarios/lanternway.toml"))
    parser.add_argument("--set", nargs="*", default=[], metavar="KEY=VALUE", help="scenario keys")
    parser.add_argument("--phases", nargs="*", default=[], metavar="AT=RATE", help="later rates")
    # Gives calm figures to compare with. Off, since the storm is what counts. Turn it on for a
    # baseline. The gain is not measured, and has no journal entry.
    parser.add_argument("--no-faults", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--program", default="target/release/selvedge")
    parser.add_argument("--patience", type=float, default=600, help="seconds for the whole run")
    parser.add_argument("--hogs", type=int, default=0, help="busy processes beside the load")
    # Kept a 4 s pause to 4.00 s on a busy machine, where it had taken 4.63. Off, since it needs
    # root. Turn it on with --hogs. See journal/measurements/one-machine.md.
    punctual = "let the runner go first, so that it ends pauses on time (needs root; no restarts)"
    parser.add_argument("--punctual", action="store_true", help=punctual)
    # Shows where the CPU goes. Off, since sampling takes some of it. Turn it on to explain a slow
    # run. The gain is not measured, and has no journal entry.
    parser.add_argument("--perf", action="store_true", help="sample the machine's stacks")
    parser.add_argument("--profile", metavar="FROM:TO", help="show these seconds of the samples")
    parser.add_argument("--top", type=int, default=48, help="functions to show")
    args = parser.parse_args()
    if args.profile:
        print_profile(args.dir, args.profile, args.top)
    else:
        run(args)


if __name__ == "__main__":
    main()
