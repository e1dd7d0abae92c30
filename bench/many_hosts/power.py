"""A machine's loss of power, as its peers meet it. Its client runs on."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, 2
# Under a reboot's empty shared memory, peers find no boot records.
REBOOTED = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


class Volume:
    """A file system in a file, which can lose what has not been synced."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.image = folder, folder.with_suffix(".ext4")
        subprocess.run(
            ["mkfs.ext4", "-q", "-E", "lazy_journal_init", self.image, "16G"], check=True
        )
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image, self.folder], check=True)

    def drop_unsynced(self) -> None:
        """Nothing more reaches the image until it is mounted again."""
        root = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_SHUTDOWN, struct.pack("I", WITHOUT_FLUSH))
        os.close(root)

    def unmount(self) -> None:
        subprocess.run(["umount", self.folder], check=True)


def forget_closed_links() -> None:
    """Or the kernel would say goodbye for the dead peers once the machine is heard again."""
    Path("/proc/sys/net/ipv4/tcp_orphan_retries").write_text("1")
