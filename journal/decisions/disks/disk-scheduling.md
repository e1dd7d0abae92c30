# Cold reads and syncs

One thread ran all of the chunk store's cold reads and syncs. It took waiting reads first, but a read still waited for a sync that had begun, and for every read ahead of it.
The event loop also opened and closed files, which can block on a stalled disk.

Reads now have up to 32 threads of their own, which start when needed and end after 10 s idle. Only disk threads open and close files.
A test blocks a write and another read on pipes, and a third read still ends.

## Figures

`bench/cold_reads.py` reads every chunk once from a real peer, 32 at a time, after dropping its files from the page cache, beside 25 MiB of synced writes a second.
It does not limit the peer's memory: every read is cold, where data of four times the memory would make three in four so. fio reads the same files directly.
These are reads a second in three rounds, from optimised development builds on a 32-core virtual machine with a load average of 40 to 60, so they are noisy.

| | 64 KiB | 4 KiB |
|---|---|---|
| fio | 25,000 to 46,000 | 106,000 to 163,000 |
| One thread | 7,700 to 11,500 | 24,000 to 26,000 |
| Reader threads | 7,100 to 12,000 | 20,000 to 28,000 |
| Reader threads, and fewer tries of the page cache | 9,000 to 13,500 | 29,000 to 40,000 |
| The last, with every chunk in the page cache | 10,000 to 18,000 | 63,000 to 91,000 |

**Threads alone gained nothing,** against our guess. Our explanation is that the event loop first tries each read with `RWF_NOWAIT`, and a miss has the kernel start the read there and then.
So the one thread's reads were already parallel, and the event loop paid for them. After a run of misses it tried one read in 16.

The aim was 70% of fio, and this is 20 to 45%. This virtual disk gives 2 to 3 GB a second, which is more than one event loop serves from memory, so the limit is the peer's CPU.
A slower disk, where scheduling would decide, has not been measured.

## What a cold read costs the event loop

A profile at 4 KiB put two thirds of the loop's time in the kernel: a wake-up and an `fstat` for each read, and the tries that missed.
Now the loop wakes one thread, which wakes the next, and tries one read in 64 after a run of misses. One run each, at a load average of 110:

| 4 KiB | Loop's CPU for a read | Reads a second |
|---|---|---|
| Cold, before | 25 µs | 7,700 |
| Cold, after | 18 µs | 10,400 |
| In the page cache | 12 to 14 µs | 16,500 to 19,400 |
| fio | 6.5 µs | 83,000 |

`io_uring` was measured with fio only. A buffered read cost its submitter 10 µs at 4 KiB and 36 µs at 64 KiB, and the threads now cost the loop about 5 µs at 4 KiB. So it was not built.

At 64 KiB a peer then got 21% of fio cold, and 27% with every chunk in memory. No way of reading can reach 70% of this disk while one thread encrypts and sends every reply.
