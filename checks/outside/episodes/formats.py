"""An aimed episode in which a peer finds files of a disk format that it does not know."""

import struct
from pathlib import Path

from .stage import Aimed, Stage

_HEADER, _MASK = 40, (1 << 64) - 1
_SECRET = bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f")


def _xxh3(fields: bytes, seed: int) -> bytes:
    """Returns the XXH3-64 of exactly 32 bytes."""
    total = 32 * 0x9E3779B185EBCA87
    words, keys = struct.unpack("<4Q", fields), struct.unpack("<4Q", _SECRET)
    for n in (0, 2):
        low, high = words[n] ^ (keys[n] + seed & _MASK), words[n + 1] ^ (keys[n + 1] - seed & _MASK)
        total += (low * high & _MASK) ^ (low * high >> 64)
    total &= _MASK
    total = (total ^ total >> 37) * 0x165667919E3779F9 & _MASK
    return struct.pack("<Q", total ^ total >> 32)


def _raise_format(file: Path, *, last_only: bool) -> bool:
    """Gives a file's blocks format 2, as the store's README lays them out. Says if it had any."""
    data, number = bytearray(file.read_bytes()), int(file.stem.rpartition("-")[2])

    def check(at: int) -> bytes:
        return _xxh3(bytes(data[at : at + 32]), number << 32 ^ at)

    starts, at = [], -1
    while 0 <= (at := data.find(b"Sv", at + 1)) <= len(data) - _HEADER:
        if check(at) == data[at + 32 : at + _HEADER]:
            starts.append(at)
    for at in starts[-1:] if last_only else starts:
        data[at + 3] = 2
        data[at + 32 : at + _HEADER] = check(at)
    file.write_bytes(data)
    return bool(starts)


def _later_format(on: Stage) -> None:
    """All files of a folder, those of one kind, or their last blocks have a later format."""
    [peer] = on.some(1)
    kinds = ["views-*.log", "roles-*.log", "chunks-*.[si][ed][gx]"]
    cases = [(kinds, False), *(([it], False) for it in kinds), *(([it], True) for it in kinds)]
    for patterns, last_only in cases:
        on.end(peer)
        on.fabric.copy_disk(peer)
        what = f"{'the last blocks' if last_only else 'all'} of {patterns}"
        files = [file for it in patterns for file in on.fabric.files(peer, it)]
        later = [file.name for file in files if _raise_format(file, last_only=last_only)]
        on.expect(bool(later), f"no block is as documented in {what}")
        before = on.fabric.digests(peer)
        on.fabric.start(peer)
        code, after = on.fabric.await_exit(peer, 10), on.fabric.digests(peer)
        changed = sorted(dict(before.items() ^ after.items()))
        on.fabric.note(f"with format 2 in {what}, it changed {changed}")
        on.expect(code in (1, 2), f"with format 2 in {what}, the exit code was {code}")
        # A folder is refused unchanged. Beside files that it can read, only the others must be.
        harmed = [name for name in changed if patterns == kinds or name in later]
        on.expect(not harmed, f"with format 2 in {what}, a peer changed {harmed}")
        on.fabric.roll_back(peer)
        on.fabric.start(peer)
        on.probes.recover(at_least_s=1, settled=True)


AIMED: dict[str, Aimed] = {"later-format": Aimed(_later_format, peers=3, slots=64)}
