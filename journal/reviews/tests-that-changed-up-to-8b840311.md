# The tests that changed from `f2522a34` to `8b840311`

An independent review read each change to an existing test, scenario, checker or promise. It ran nothing.

## Weaker

1. **The recovery's tests repeat their commands** (`Patient` in `program/losses.rs`). Two failed as overloaded, and now all try for 120 s. The cause was [a real bug](../bugs/network/a-confirmation-never-gained-priority.md), since mended, whose return this would hide. Timeouts are forgiven too. Undo it.
2. **The check of sites has a new excuse,** for a site whose peers say that they are full. It does not ask for how long, so it forgives [the skipped wait](../bugs/deletion/drain-went-round-a-brief-full-disk.md#a-peer-that-was-declared-lost) that was mended afterwards. With that mend, 48 seeds of the schedule pass the old check. Undo it.
3. **The throttle's test loses packets evenly.** The old one was wrong to end the loss at any break. But now no two packets in a row are lost, and heavy random loss has no live test. Add a random case whose loss lasts until the link stays on TCP.
4. **P111 is less again.** S3's `latest/PATH` redirected, and is now an error, which three tests and the outside check demand. They still check that it names the newest version. The redirect [joined two versions](../bugs/datasets/a-resumed-latest-was-spliced.md), and the changelog has the break.

## Looser, but the old check was wrong

- The audit waits 10 minutes for a full holder whose move would bring copies together. P45 already allowed that, but only while the slot takes writes. The audit should ask that too.
- `one_holder_with_little_room_holds_no_recovery_back` demanded that a holder be filled, which stops all writes. Its successor checks a write, and the recovery's end. The old stall has only a unit test.
- The simulator counts a link's unsent bytes at its card's speed. It had counted up to a thousand times too many.

## As strict

- The datasets' model changes owners before a basis is read, since the product now refuses another owner's. The test of age keeps its owner, or it would pass for the wrong reason. `a_fast_clock_keeps_no_change_young` covers the failover.
- The two tests that spoil copies, the clients' QUIC windows, and the two of a request's age.
- The expected failures of a thousand peers, with the same seeds, and of a young upload.

## Stricter

`handed_over` and `check_moves`. Uneven sites run 20 seeds, and very thin lines three. The simulator no longer repeats a `declare-lost` without an operator. The fetch that hears of a takedown has one try. The expected failures of the pool and of Python's slow upload name their symptoms. Old folders within reach have ordinary tests again. No passing test became an expected failure.

## Lines that left the known issues

- **One left too soon.** `--recover-from` can still fill a small holder and stop all chunk writes, if that holder is down and has no `--size`. List that again.
- The read that was refused for 25 s was the simulator's fault, and has a test.
- The two caches had been mended earlier, and now have a test. A ring of three remains listed.
- The suspended fetch has a fix, but no test shows that the client notices its pause.

Each other line has a fix and a test, or remains in a narrower form.

## Afterwards

The repeats (1) and the excuse (2) were taken out again, and the audit now asks that the slot takes writes. A recovery owes nothing to a down holder with no size, if that is a slot's only second host or has said how full it is. The throttle's test (3) still has no random case.

A second review read the changes up to `931e3b68`. It judged the test of wget's saved cookies weaker, since that demands one failure where it demanded none. That is [the price](../bugs/datasets/a-resumed-latest-was-spliced.md) of stopping a splice, and is now a known issue. The test now checks the status and the cookie's deadline, and the expected failure of a crawl has its own symptom. The others were as strict or stricter.
