# The catalog's guards were tried

An independent test on real processes. It found [three gaps](../bugs/datasets/three-gaps-in-the-guards-of-a-publication.md).

## What held

- 1,456 commits by six writers, small and large, with `keep`, tags and a quota, through 10 kills, 6 pauses and about 100 walks. Twelve versions had each acknowledged file and no wrong byte.
- A folder that the last release left by a crash, with tags, quotas, a revoked token and open drafts. Those drafts committed, and the old pins went. That release's Python client and the manual's curl commands worked.
- Drafts that waited through a retirement and a walk, or lapsed. Retiring the latest version during walks. A commit that filled the fabric, which took commits again after about 40 s.

## Left as it is

- An earlier release's commit is not known as one. If it deleted much, the `keep` that reaches its parent needs `--allow-shrink` once.
- Those releases kept no shares. If another's commit has retired a token's version, the next walk clears that token's count.
- A token with 1 MB can publish a whole tree that has another's 5 MB, and is then billed for them. One that is over its quota can't commit a deletion. The last release did both.

## Changed tests

| Test | Verdict |
|---|---|
| `allow-shrink` in `program/datasets.rs`, `test_s3.py`, `test_fetching_folders.py` and Lanternway's | As strict. Each shrinks a tree on purpose, and keeps its assertions. The refusal has tests of its own |
| `trees/sharing.rs` | Looser, as ordered: a publication asks about each chunk again. Those questions are bounded by what is stored, and all other requests as before |
| `wire/datasets.rs` | Lost only its questions to `vouches`, which no publisher asks now. It still counts the audit's questions after each mishap |
