"""What one peer costs as a simulated fabric grows.

Usage: python3 bench/growth.py SELVEDGE PEERS...

Each size runs scenarios/headroom.toml with everything in proportion, so that a peer always has
100 roles and 37.5 requests a second. Memory is the whole simulator's, divided by the peers.
"""

import json
import statistics
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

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


def measure(program: str, peers: int) -> dict[str, object]:
    """Runs one size, and gives its figures for one peer and one simulated second."""
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(scaled(peers))
        file.flush()
        command = [program, "sim", file.name, "--json"]
        run = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)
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
    for size in sys.argv[2:]:
        print(json.dumps(measure(sys.argv[1], int(size))), flush=True)
