# A start that skipped an unreadable file denied its chunks

**How it showed.** A holder's reads failed for five minutes, in which it rebooted. It went on without its segment, and said that it had no bytes. With one more such holder, or one wiped, chunks were lost. No fault of any sweep had lasted the two minutes that this takes.

**Cause.** The start went on if the view had the other holders up and not stalled. That says nothing of what they have.

**Fix.** It asks them. Each says whether it has caught up, since this process was admitted, on every slot that they share, and has every body. The start acknowledges nothing meanwhile, so the answer stays true. A start that skips its journal of views has lost its votes, but is now admitted as doubted and not as blank: two such holders had stopped their slot for good. A skipped segment kept bytes that were taken down, so a takedown now removes it, and a skipped role journal goes with the next checkpoint. The others' word makes that safe.

**Test.** `unreadable-file-says-no-bytes`, `unreadable-files-on-two-holders`, `unreadable-file-beside-one-rotten-copy`, and the first test of `tests/wire/starts.rs`, which also shows that the start does go on.

**Cost.** Two new messages. Beside a holder of an older build, which can't answer, the start waits for the file or for the upgrade. In a fabric of two it waits for the file or for `declare-lost`.

**Wrong guesses.** Skipping as before, and answering "unreadable" from then on, keeps the bytes but never serves them: a running store does not read the file again. Never skipping would leave a fabric of three degraded over one bad sector. The word of a slot's only other holder is not enough: its copy had rotted unseen, and the chunks were lost.
