# A pin had no payer, or the wrong one

**Found by** independent tests of access and of suspected losses, and a checker of recorded histories.

**How it showed.** A token with 10 MB stored without end, by committing a draft to another catalog. One with 2 MB stored 7, beside walks. And a commit of five bytes with `--keep 1` took over the bill for another token's 5 MB.

**Cause.** A commit's audit pinned its whole tree and named no payer. A walk charged each chunk to the publisher of the oldest kept version that had it.

**Fix.** Every audit names a payer, and a quota's refusal ends a commit. An edit pins only its change. When a version is retired, its bytes pass on to the next edit as *shares* by publisher, and a walk spreads that tree's chunks over them.

**Not chosen.** A payer for each chunk, which would be exact. It needs a record for each in the catalog or at its holders, and a walk must run in a full fabric.

## Still open

Nothing says whose a deleted file was, so it is taken from the deleter's share first. A token that replaces another's files in a shared dataset thus leaves that one paying for some of its own. The sum stays right, and nobody's count rises by it. Beyond 64 payers, or 64 versions with shares, a version's publisher pays.

No other order of taking shares can mend it. Let one token put `a/` and another `b/`, of equal sizes, with `--keep 1`, or the reverse. Both histories leave the same tree and the same shares, and a replacement of `a/` must lower a different token's count in each. So it takes a stored payer for each file or chunk, which is a new format, and has not been tried.

**Tests.** `payers.rs` among the trees' tests. It has a model of three tokens, but no crashes.
