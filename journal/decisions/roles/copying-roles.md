# Copying a large, busy role over a thin line

## The problem

A pull asked for bursts of 1 MiB pages of a snapshot, and was dropped with all its pages after 3 s of silence.
With nine 10 MB roles behind 20 Mbit/s, `19a02d8` sent 302 MB in 121 s and finished none of them.
A busy role had a second fault. The log's tail is at most 32 MiB, so by the end of a long snapshot the records after it were gone, and the puller took another snapshot.
The sweep saw neither, because its roles were small and its lines fast.

## Options

Only the last was built. The figures in the table are arithmetic, for a role of size S, a line of speed L and writes at w.

| Option | Extra memory | Against |
|---|---|---|
| A snapshot, and the source keeps every record since | S·w/L of records, and the values that they replaced | The copy dies with its source, since nobody else has that snapshot |
| A snapshot, and the puller buffers the owner's appends | S·w/(L−w) | No bound as w nears L, and appends have no flow control |
| **No snapshot: each page also brings the keys so far up to date** | The records of about one round trip | A page reads the keys of the records since the last one |

The last is how virtual machines are moved while they run. A partial copy is always the exact state at one place in the log, up to one key, so any holder whose tail has that place can carry on.

Three more choices came with it, in `c3ff48e`:

- **Slices, not pages, are the unit of flow.** One value of 500 kB takes 4 s at 1 Mbit/s, so no window counted in pages is small enough.
- **Silence is met with an empty fetch.** A lane keeps its order, so the answer shows whether the earlier slices were lost or only late. No timeout has to guess the line's speed.
- **The owner sends no records to a holder that is catching up.** They would cross the line twice, and a copy would need L > 2w.

## Results

Three live peers, with the refilled one behind a `tc tbf` line. Each is one run, on a machine that was busy with builds. Bytes include TCP and TLS.

| Case | Result |
|---|---|
| Nine 10 MB roles, 20 Mbit/s | 40 s, 98.7 MB: 1.10 times |
| 300 MiB written at 1.5 MB/s, 100 Mbit/s | Within 120 records after 30 s, and level after 45 s. The sources' memory did not rise beyond the role's growth. A later kill of the owner cost 0.2 s |
| 30 MiB written at 2 MB/s, 20 Mbit/s | Level between 90 and 105 s, with writes at 80% of the line |

The puller peaked at 708 MiB for the 300 MiB role, because installing an image hands all of it to the journal at once.
Long lines were tried only in the window's unit test, where 500 Mbit/s at 150 ms is over 90% used.

## What we got wrong

- The window first allowed a queue as long as the round trip. At 1 Mbit/s and 300 ms the queue reached 900 ms, so the allowance is now 100 to 200 ms.
- We first planned to plant a bug that forgets to keep the tail. With no snapshot, the usual tail nearly always covers a round trip, so we planted one that restarts the copy at each write.

We assumed that a fetch arrives at most once, which trunks made untrue. A repeated first fetch opened the stream again on a longer log, and the puller joined slices of both answers
into a wrong state. One sweep seed in 5,000 showed it, as two copies that differed at one place. The source now ignores a repeat. It may have forgotten the stream by then, so each slice also names the opening that it came from.

## What is left

At 1 Mbit/s a copy ends only in a fabric of few slots. With 64 slots, nine 1 MB roles took 82 s and 1.08 times their bytes.
With three peers and 65,536 slots, nine 10 MB roles were unfinished after 113 MB, and nine of 0.5 MB after 21 MB.
The likely cause is levelling traffic about the other slots. Putting off its retries while reports were still arriving did not help.

With one holder dead, a write needs both of the others. If one of them is still copying, the role waits for the rest of the copy.
With the owner killed about halfway through the 300 MiB copy, the other holder carried it on, and the first write took 18.3 s.
Letting that holder log records without the state beneath them would avoid the wait, but it changes what a quorum proves, and was not tried.
