"""What one peer costs as a simulated fabric grows.

Usage: python3 bench/growth.py [--idle] SELVEDGE PEERS...

Each size runs scenarios/headroom.toml with everything in proportion, so that a peer always has
100 roles and 37.5 requests a second. Memory is the whole simulator's, divided by the peers.
With --idle there are no requests or faults, and one role a peer.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

HEADROOM = (Path(__file__).parent.parent / "scenarios" / "headroom.toml").read_text()
SCALED = {"fabric": ["peers", "largest_site", "roles"], "load": ["rate", "preload_chunks"]}


def scaled(peers: int) -> str:
    """The scenario for this many peers. Small fabrics keep 20 sites, so that one stays small."""
    text, full = HEADROOM, tomllib.loads(HEADROOM)
    share = peers / full["fabric"]["peers"]
    for table, keys in SCALED.items():
        for key in keys:
            value = full[table][key]
            text = text.replace(f"{key} = {value}", f"{key} = {round(value * share)}")
    sites = full["fabric"]["sites"]
    return text.replace(f"sites = {sites}", f"sites = {max(20, round(sites * share))}")


def simulate(program: str, scenario: str) -> Any:
    """The report of a run, whether or not its promises held."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scenario)
        file.flush()
        command = [program, "sim", file.name, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)


def measure_idle(program: str, peers: int) -> dict[str, object]:
    """Subtracts a short run from a longer one, which leaves out the founding and its links."""
    text = scaled(peers).split("[load]")[0].replace(f"roles = {100 * peers}", f"roles = {peers}")
    short, long = (simulate(program, text.replace('"60s"', span)) for span in ('"70s"', '"90s"'))
    seconds = long["simulated_s"] - short["simulated_s"]

    def rates(key: str) -> list[float]:
        return [(b - a) / seconds for a, b in zip(short[key], long[key], strict=True)]

    messages, cpu = rates("messages_by_peer"), rates("cpu_s_by_peer")
    return {
        "peers": peers,
        "median_messages": round(statistics.median(messages), 1),
        "most_messages": round(max(messages)),
        "median_cpu_ms": round(statistics.median(cpu) * 1000, 2),
        "most_cpu_ms": round(max(cpu) * 1000, 1),
        "memory_mb": round(long["peak_rss_mb"] / peers, 2),
    }


def measure(program: str, peers: int) -> dict[str, object]:
    """Runs one size, and gives its figures for one peer and one simulated second."""
    run = simulate(program, scaled(peers))
    seconds, messages, cpu = run["simulated_s"], run["messages_by_peer"], run["cpu_s_by_peer"]
    copied = ["violations", "longest_role_gap_ms", "most_generation_changes", "slots_moved"]
    copied += ["view_convergence_ms", "calm_p99_ms", "storm_p99_ms", "simulated_s", "messages"]
    return {
        "peers": peers,
        "median_messages": round(statistics.median(messages) / seconds, 1),
        "most_messages": round(max(messages) / seconds),
        "median_cpu_ms": round(statistics.median(cpu) * 1000 / seconds, 2),
        "most_cpu_ms": round(max(cpu) * 1000 / seconds, 1),
        "memory_mb": round(run["peak_rss_mb"] / peers, 2),
        "failed": sum(kind["failed"] for kind in run["requests"].values()),
        "wall_s": round(run["wall_s"]),
    } | {key: run[key] for key in copied}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    # Isolates the cost of upkeep. Off, since peers are meant to have load. Turn it on to see what a
    # fabric's size alone costs. The gain is not measured, and has no journal entry.
    parser.add_argument("--idle", action="store_true")
    parser.add_argument("program")
    parser.add_argument("sizes", type=int, nargs="+")
    arguments = parser.parse_args()
    for size in arguments.sizes:
        figures = (measure_idle if arguments.idle else measure)(arguments.program, size)
        print(json.dumps(figures), flush=True)
