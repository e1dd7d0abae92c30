"""Under an emulator that lacks socket options, the program says what is missing."""

import platform
import subprocess

from .conftest import LIMIT_S, PROGRAM, Fabric


def test_a_client_and_a_peer_name_the_missing_option(fabric: Fabric) -> None:
    fabric.kill(4)
    for command in [PROGRAM, "status", f"--dir={fabric.folder}"], fabric.peers[4]["command"]:
        ran = subprocess.run(
            [f"qemu-{platform.machine()}", *command],
            capture_output=True,
            text=True,
            timeout=LIMIT_S,
        )
        assert ran.returncode != 0
        assert "SO_TIMESTAMPNS" in ran.stderr
