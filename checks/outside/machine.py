"""Notices when the machine itself stalls, which every peer suffers as a fault that nobody made."""

import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

_PERIOD_S, _STALL_S = 0.5, 1.0


@contextmanager
def noting_stalls(folder: Path, note: Callable[[str], None]) -> Iterator[None]:
    """Notes each time that a sleep and one small sync run late. This excuses no violation."""
    over = threading.Event()

    def watch() -> None:
        with (folder / "pulse").open("wb", buffering=0) as file:
            due = time.monotonic() + _PERIOD_S
            while not over.wait(_PERIOD_S):
                file.write(b".")
                os.fdatasync(file.fileno())
                if (late := time.monotonic() - due) > _STALL_S:
                    note(f"the machine stalled for {late:.1f} s")
                due = time.monotonic() + _PERIOD_S

    thread = threading.Thread(target=watch)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
