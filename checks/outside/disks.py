"""A real file system for each peer, which can fill up, fail, and lose what was not synced."""

import fcntl
import os
import struct
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .processes import SetupError, command, unshare

_CLONE_NEWNS = 0x20000
# The ioctl that file systems' own crash tests use, and its flag for writing nothing more.
_SHUTDOWN, _NO_FLUSH = 0x8004587D, 2
_IMAGE_BYTES = 16 << 30


class Disk:
    """An ext4 image on a loop device, which the kernel frees with its mount."""

    def __init__(self, path: Path) -> None:
        self.path, self._image = path, path.with_suffix(".img")
        path.mkdir(parents=True)
        with self._image.open("wb") as image:
            image.truncate(_IMAGE_BYTES)
        options = ["-q", "-m0", "-N4096", "-Jsize=16", "-Elazy_journal_init=1"]
        command("mkfs.ext4", *options, str(self._image))
        self._mount()

    def fail(self) -> None:
        """Drops what was not synced. Every operation then fails until `remount`."""
        folder = os.open(self.path, os.O_RDONLY)
        try:
            # On a folder that is not our own mount, this would shut down the machine's disk.
            if os.fstat(folder).st_dev == self.path.parent.stat().st_dev:
                raise SetupError(f"{self.path} is not mounted")
            fcntl.ioctl(folder, _SHUTDOWN, struct.pack("I", _NO_FLUSH))
        finally:
            os.close(folder)

    def remount(self) -> None:
        """Recovers the file system, as a boot would. Its peer must have ended."""
        self.unmount()
        self._mount()

    def unmount(self) -> None:
        """Leaves only the image."""
        command("umount", str(self.path))

    @contextmanager
    def full(self) -> Iterator[None]:
        """Takes all the free space, which costs the image nothing."""
        if not self.path.is_mount():
            raise SetupError(f"{self.path} is not mounted")
        filler = self.path / "filler"
        with filler.open("wb") as file:
            for step in (1 << 30, 1 << 20, 4096):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), filler.stat().st_size, step)
        yield
        filler.unlink()
        # Otherwise a power loss could bring the filler back.
        command("sync", str(self.path))

    def _mount(self) -> None:
        command("mount", "-oloop,discard,noinit_itable", str(self._image), str(self.path))


def make_disks(folder: Path, count: int, cleanup: ExitStack) -> list[Disk]:
    """Moves this process into a mount namespace of its own, which ends with its last process."""
    unshare(_CLONE_NEWNS, "mount")
    command("mount", "--make-rprivate", "/")
    # Boot records are named after devices, whose numbers other runs use too.
    command("mount", "-ttmpfs", "none", "/dev/shm")
    disks = []
    for n in range(count):
        disks.append(Disk(folder / str(n)))
        cleanup.callback(disks[-1].unmount)
    return disks
