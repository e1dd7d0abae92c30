# Fixes of stamps, mirrors, tokens and roles were tried

An independent test of `245bb5c4`, `cd2c4a41`, `74923734`, `db1febc1` and `495a4db0`, on real processes, against `09df9cfb`.

## Finds

| Find | New | State |
|---|---|---|
| A frozen pair of five made stamped changes of datasets late | Yes | [Mended](../bugs/orders/a-frozen-pair-acted-late.md) |
| It deleted roles late | No | The same |
| Guesses of further pages stopped mirrors, or added old files | Yes | [Mended](../bugs/datasets/wrong-guesses-of-further-pages.md) |
| A token in a named pipe hung its client after a rotation | Yes | [Mended](../bugs/access/a-tokens-file-kept-the-old-key.md) |
| A named token with no right read a mirror whose `--private` was pending. Only a stranger's read starts the mirror | No | Open. The upgrade's step is back |
| The sum of three bytes took 5.5 s behind 24 strangers' `HEAD`s of 200 MB, since all share two turns | Yes | Open |

## What held

- One frozen machine of five, with a cut or without, and two without one.
- Stamped calls with empty, padded and broken arguments, and a key under three stamps.
- Sums of empty, small and large files. Credentials in commits, from the command line and Python.
- With two builds of a program, the earlier scripts of foreign values, spellings and a long text. That of a stamped async call still stands, since it reads another role.
- A token's file at each step of a rotation. One of mode 0400 is rewritten too if its folder allows, and loses its comments.

## Changed tests and promises

| What | Verdict |
|---|---|
| P131 | **Weaker in its words.** An async call may now act after its stamp's end, and only a read of the role that was called waits for it. No build kept the old words, and stopping would leave calls half done. But a read of a role that the call has yet to reach still shows nothing, and no known issue says so |
| `http.md` | The same. A repeat under a new stamp does not tie the running call, so it now says to read with the first |
| `guarantees.md` | Unchanged |
| s3cmd's test, and two in `rollbacks.rs` | Stricter: they must now pass |
| A watch's gaps | It wanted the retired version, and now wants its number. That is all that can be sent |
| A stored template | Replaced by a stricter test |
| `spellings.rs` | Stricter for a timer of the last release. A crate's spelling stays an expected failure |
| `volumes.rs` | As strict for short texts. No test reaches the limit of 1 GiB for long ones |
| `mirrors.md` | `--allow-shrink` now also lets a notice replace data for that run, as it says |

## Not tried

`missed` after a restore, whose numbers may skip. Looks at a coming edition through a failover. A stored page with a name such as `2024` needs `--allow-shrink`, and a miss has no such remedy.
