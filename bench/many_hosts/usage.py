"""What a machine spends during a run, as its own kernel counts it."""

import functools
import hashlib
import json
import os
import socket
import time
import urllib.request
from collections import Counter
from pathlib import Path

from .faults import sleep_until
from .plan import HTTP_PORT, Host

EVERY = 5
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
KERNEL_THREAD = 0x0020_0000


def text_of(path: str) -> str:
    """Far cheaper than `Path.read_text`, with which a census took a tenth of its second."""
    file = os.open(path, os.O_RDONLY)
    try:
        return os.read(file, 4096).decode(errors="replace")
    finally:
        os.close(file)


def ticks(task: str) -> tuple[int, int]:
    """In user mode, and in the kernel."""
    user, system = text_of(f"{task}/stat").rsplit(")", 1)[1].split(maxsplit=13)[11:13]
    return int(user), int(system)


@functools.cache
def job_of(pid: str) -> str:
    """Kept, since a process that is ending has no command line."""
    match text_of(f"/proc/{pid}/cmdline").split("\0"):
        case [program, "peer" | "load" as job, *_] if "selvedge" in program:
            return job
    name, fields = text_of(f"/proc/{pid}/stat").rsplit(")", 1)
    return "kernel" if int(fields.split()[6]) & KERNEL_THREAD else "other " + name.split("(", 1)[1]


def threads() -> dict[str, dict[str, int]]:
    """Each thread's counts so far, in hundredths of a second. `queued` is its wait for the core."""
    counts = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            job = job_of(pid)
            if job not in ("peer", "load"):
                counts[pid] = {job: sum(ticks(f"/proc/{pid}"))}
                continue
            for thread in os.listdir(f"/proc/{pid}/task"):
                task = f"/proc/{pid}/task/{thread}"
                part = job if job == "load" or thread == pid else "peer's helpers"
                user, system = ticks(task)
                queued = int(text_of(f"{task}/schedstat").split()[1]) // 10_000_000
                counts[thread] = {
                    f"{part} user": user,
                    f"{part} system": system,
                    f"{part} queued": queued,
                }
        except OSError:
            continue
    return counts


def machine() -> dict[str, int]:
    now = dict(zip(TICKS, map(int, Path("/proc/stat").read_text().split()[1:9]), strict=True))
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, numbers = line.split(":")
        now[f"{name.strip()} bytes"] = sum(map(int, numbers.split()[0::8]))
        now[f"{name.strip()} packets"] = sum(map(int, numbers.split()[1::8]))
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        for name, value in zip(names, values, strict=True):
            if name in ("OutSegs", "RetransSegs", "ActiveOpens", "InDatagrams", "RcvbufErrors"):
                now[names[0] + name] = int(value)
    for line in Path("/proc/stat").read_text().splitlines():
        if line.startswith("ctxt "):
            now["switches"] = int(line.split()[1])
    return now


def speed() -> dict[str, float]:
    """CPU microseconds for two fixed jobs: hashing a megabyte, and a datagram on loopback."""
    began = time.thread_time()
    for _ in range(20):
        hashlib.blake2b(bytes(1 << 20)).digest()
    hashed = time.thread_time()
    with socket.socket(type=socket.SOCK_DGRAM) as link:
        link.bind(("127.0.0.1", 0))
        link.connect(link.getsockname())
        for _ in range(5000):
            link.send(bytes(100))
            link.recv(100)
    return {"hash": (hashed - began) / 20e-6, "datagram": (time.thread_time() - hashed) / 5000e-6}


def record(path: Path, times: dict[str, int], seconds: range) -> None:
    """The first line has the machine's speed and `times`. Each other has what a period used."""
    with path.open("w", buffering=1) as out:
        print(json.dumps(speed() | times), file=out)
        before = None
        for second in seconds:
            if second % EVERY == 0:
                sleep_until(times["start"] + second)
                now = time.time(), threads() | {"": machine()}
                if before:
                    used = Counter[str]()
                    for name, counts in now[1].items():
                        old = before[1].get(name, {})
                        for what, count in counts.items():
                            used[what] += max(count - old.get(what, 0), 0)
                    period = {"from": second - EVERY, "seconds": now[0] - before[0], "used": +used}
                    print(json.dumps(period), file=out)
                before = now


def save_metrics(me: Host, token: str, records: Path) -> None:
    for peer in me.numbers():
        address = f"http://{me.address}:{HTTP_PORT + peer}/metrics"
        request = urllib.request.Request(address, headers={"Authorization": f"Bearer {token}"})
        try:
            with urllib.request.urlopen(request, timeout=10) as answer:
                (records / f"peer-{peer}.metrics").write_bytes(answer.read())
        except OSError as error:
            print(f"peer-{peer} gave no metrics: {error}")
