#!/usr/bin/env python3
"""Compares a peer's reads of chunks that are not in memory with fio's reads of the same files.

Both read 32 at a time and each block once, beside 25 MiB of synced writes a second.
"""

import argparse
import json
import subprocess
from pathlib import Path

from full_peer import Peer, fabric


def fio(peer: Peer, segments: list[Path], size: int) -> str:
    """Uses the kernel's asynchronous reads past the page cache, which is the best a disk gives."""
    scratch = peer.data.parent / "fio-writes"
    reads = ["--name=reads", "--rw=randread", f"--bs={size}", "--iodepth=32", "--direct=1"]
    reads += ["--ioengine=libaio", "--filename=" + ":".join(map(str, segments)), "--exitall"]
    writes = ["--name=writes", "--rw=write", "--bs=256k", "--rate=25m", "--fdatasync=1"]
    writes += ["--size=4g", "--fallocate=none", f"--filename={scratch}"]
    output = subprocess.check_output(["fio", "--output-format=json", *reads, *writes])
    scratch.unlink()
    read = json.loads(output)["jobs"][0]["read"]
    return (
        f"{read['iops']:.0f} reads/s, p99 {read['clat_ns']['percentile']['99.000000'] / 1e6:.1f}ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, which keeps the data")
    parser.add_argument("--program", action="append", help="give several to compare them")
    parser.add_argument("--examples", type=Path, default="target/release/examples")
    parser.add_argument("--count", type=int, default=32_768)
    parser.add_argument("--size", type=int, default=65_536)
    args = parser.parse_args()
    programs = args.program or ["target/release/selvedge"]
    [peer] = fabric(programs[0], args.dir)
    with peer.running():
        peer.ask("chunks", b"first")
    # It ends by `abort`, as a crash would.
    fill = ["fill", str(peer.data), f"--count={args.count}", f"--size={args.size}"]
    subprocess.run([args.examples / "measure", *fill], check=False)
    read = [args.dir / "write.toml", peer.links, str(args.count), str(args.size)]
    for _ in range(3):
        # A peer may have compacted some since the last round.
        segments = [path for path in peer.data.glob("*.seg") if path.stat().st_size >= args.size]
        peer.drop_cached_pages()
        print("fio:", fio(peer, segments, args.size), flush=True)
        for program in programs:
            peer.command[0] = program
            with peer.running():
                peer.ask("chunks", b"first")
                peer.drop_cached_pages()
                for state in ("cold", "warm"):
                    print(f"{program}, {state}: ", end="", flush=True)
                    subprocess.run([args.examples / "cold_reads", *read], check=True)


if __name__ == "__main__":
    main()
