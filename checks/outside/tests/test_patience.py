"""A client of a starved gateway waits for it to be fed, and then for a bounded time."""

import socket
import time
import unittest
from functools import partial

from ..client import Lenient


class Patience(unittest.TestCase):
    def pair(self, reprieve_s: float) -> tuple[Lenient, socket.socket]:
        near, far = socket.socketpair()
        lenient, end = Lenient(fileno=near.detach()), time.monotonic() + reprieve_s
        lenient.settimeout(0.01)
        lenient.reprieve = lambda: end - time.monotonic()
        self.addCleanup(lenient.close)
        self.addCleanup(far.close)
        return lenient, far

    def test_silence_ends_in_a_timeout_once_the_reprieve_is_over(self) -> None:
        for send in (False, True):
            start = time.monotonic()
            lenient, _ = self.pair(0.2)
            step = partial(lenient.sendall if send else lenient.recv_into, bytearray(1 << 24))
            self.assertRaises(TimeoutError, step)
            self.assertGreaterEqual(time.monotonic() - start, 0.2)

    def test_bytes_pass_both_ways(self) -> None:
        (lenient, far), got = self.pair(60), bytearray(2)
        lenient.sendall(b"ok")
        far.sendall(far.recv(2))
        self.assertEqual((lenient.recv_into(got), got), (2, b"ok"))
