"""Carries what one host sends over an ordinary internet. It runs as a process of its own.

Usage: `relay.py DEVICE SEED DELAY...`, with the one-way delay to each host in milliseconds.
"""

import fcntl
import heapq
import itertools
import os
import random
import select
import struct
import sys
import time
from contextlib import suppress

LOSS = 0.005
_TUNSETIFF, _IFF_TUN_NO_PI = 0x400454CA, 0x1001
# The byte of an IPv4 header that has the number of the receiving host.
_RECEIVER = 18
_BATCH = 64


def relay(device: str, rng: random.Random, delays_s: list[float]) -> None:
    """Hands each packet that is routed into the device back to the router, late or not at all."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, _TUNSETIFF, struct.pack("16sH", device.encode(), _IFF_TUN_NO_PI))
    print(flush=True)
    flying: list[tuple[float, int, bytes]] = []
    order = itertools.count()
    while True:
        select.select([tun], [], [], max(0, flying[0][0] - time.monotonic()) if flying else None)
        now = time.monotonic()
        with suppress(BlockingIOError):
            for _ in range(_BATCH):
                packet = os.read(tun, 2048)
                known = packet[0] >> 4 == 4 and packet[_RECEIVER] < len(delays_s)
                if known and rng.random() >= LOSS:
                    heapq.heappush(flying, (now + delays_s[packet[_RECEIVER]], next(order), packet))
        while flying and flying[0][0] <= now:
            os.write(tun, heapq.heappop(flying)[2])


if __name__ == "__main__":
    name, seed, *delays_ms = sys.argv[1:]
    relay(name, random.Random(f"{seed}/{name}"), [float(ms) / 1000 for ms in delays_ms])
