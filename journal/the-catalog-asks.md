# The catalog asks the holders

**Problem.** A [publisher asked](datasets-ask-the-holders.md) about every chunk itself. So it made a request for each, however little had changed, and the catalog believed any `commit`.

| Option | |
|---|---|
| The catalog checks only what differs from the base | Argued: it would acknowledge a base's holes again |
| The catalog walks the tree in turns, as it does to free space | Argued: small files lie in pages, so the whole dataset could pass through one role's log |
| The publisher sends only what the base lacks, and tries again if the commit is refused | Argued: it must read its folder twice, and can't read an archive twice |
| **The catalog's owner asks, as one effect** | Chosen. The log has only the question and the finding |

**Rule.** A commit makes a version only after an *audit* has walked the tree from its root, and a quorum of each chunk's holders has said that it has the chunk under the draft's pin. The last step checks again that the pin is live, so nothing that was confirmed has been freed. A chunk with too few copies is stored again from one. The audit is only in its owner's memory. It goes on after a failed request, begins again after a failover, and gives up after six rests with no answer.

A publisher asks in the same way about what it leaves out, for 4,096 chunks or 64 MiB at a time. Both calls have idempotency keys, so that one which takes over 10 s is waited for and not begun again.

**A wrong guess.** We had written that a holder answers such a question from its index. It reads the body and checks its hash. That stays for the publisher's questions, since it finds rot while the bytes are at hand. The commit's audit would have read everything a second time, so it alone trusts the index.

**Cost.** The publisher's requests follow the change, with one more for each batch. The fabric's do not, and have doubled: two for each chunk, and a read of each page. No rule can do with fewer than one unless views record every loss.
