"""BLAKE3, so that the checker can name a chunk without trusting the fabric or its libraries.

It is slow, and is used only for small chunks.
"""

import struct

_IV = struct.unpack(
    ">8I", bytes.fromhex("6a09e667bb67ae853c6ef372a54ff53a510e527f9b05688c1f83d9ab5be0cd19")
)
_PERMUTATION = (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)
_COLUMNS = ((0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15))
_DIAGONALS = ((0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14))
_START, _END, _PARENT, _ROOT = 1, 2, 4, 8
_BLOCK, _LEAF, _WORD = 64, 1024, 0xFFFFFFFF


def blake3(data: bytes) -> str:
    """Returns the hash in hex."""
    return _subtree(data, 0, _ROOT).hex()


def _subtree(data: bytes, leaf: int, flags: int) -> bytes:
    chain = struct.pack("<8I", *_IV)
    if len(data) > _LEAF:
        left = 1 << ((len(data) - 1).bit_length() - 1)
        halves = _subtree(data[:left], leaf, 0) + _subtree(data[left:], leaf + left // _LEAF, 0)
        return _compress(chain, halves, 0, _PARENT | flags)
    for at in range(0, max(len(data), 1), _BLOCK):
        edges = (_START if at == 0 else 0) | (_END | flags if at + _BLOCK >= len(data) else 0)
        chain = _compress(chain, data[at : at + _BLOCK], leaf, edges)
    return chain


def _compress(chain: bytes, block: bytes, counter: int, flags: int) -> bytes:
    v = [*struct.unpack("<8I", chain), *_IV[:4], counter, 0, len(block), flags]
    words = list(struct.unpack("<16I", block.ljust(_BLOCK, b"\0")))
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(_COLUMNS + _DIAGONALS):
            for word, first, second in ((words[2 * i], 16, 12), (words[2 * i + 1], 8, 7)):
                v[a] = (v[a] + v[b] + word) & _WORD
                x = v[d] ^ v[a]
                v[d] = (x >> first | x << (32 - first)) & _WORD
                v[c] = (v[c] + v[d]) & _WORD
                x = v[b] ^ v[c]
                v[b] = (x >> second | x << (32 - second)) & _WORD
        words = [words[i] for i in _PERMUTATION]
    return struct.pack("<8I", *(v[i] ^ v[i + 8] for i in range(8)))
