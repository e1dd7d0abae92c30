# The first large chunk on a link

## The problem

With 4,000 live peers the main number was 373 ms, and all of it was chunk writes. Role requests had a p99 of
about 130 ms. The slow writes were the large ones, and they were as slow before the fault as after it. With 400 peers
they got faster as the run went on. A client of 4,000 peers writes to each about once a minute, so nearly every large write
is the first on its link.

The guess was TCP's slow start after idleness. But those machines used BBR, which has none, and packets of 60,000 bytes,
of which the first ten hold 600 kB. The limit was the *receiver's* first window of 64 KiB.

## Options

One connection between two plain sockets, through a tunnel device that delays each packet by 60 ms, on Linux 7.3. After three small
exchanges it sends one chunk, and waits for a byte in reply. Each time is of one run, in ms; 120 is the least possible.

| Packet size | Sender | Receiver | 64 KiB | 256 KiB | 1 MiB | 256 KiB again, after 3 s |
|---|---|---|---|---|---|---|
| 60,000 | BBR | Default | 242 | 487 | 875 | 142 |
| 60,000 | BBR | `SO_RCVBUF` of 2 MiB | 121 | 121 | 264 | 140 |
| 60,000 | BBR | `SO_RCVLOWAT` raised and lowered, after connecting | 246 | 254 | 426 | 142 |
| 60,000 | BBR | **The same, before connecting** | 125 | 125 | 266 | 141 |
| 1,500 | BBR | Default | 386 | 618 | 867 | 195 |
| 1,500 | BBR | Widened | 380 | 621 | 878 | 195 |
| 1,500 | Cubic | Widened | 364 | 612 | 873 | 605 |
| 1,500 | BBR, `initcwnd 200` | Default | 241 | 378 | 651 | 159 |
| 1,500 | BBR, `initcwnd 200` | Widened | 133 | 159 | 402 | 159 |

`SO_RCVBUF` is the documented way, but it turns off the kernel's own tuning, and `rmem_max` caps it. Many systems
still cap it at 208 KiB, which would hold a link with this round trip to under 2 MB/s for good. Raising the low-water mark
grows the buffer without either effect, so that is what every socket now does.

## What it does not mend

With ordinary packets the sender's first window of 14 kB is the limit, and no socket option changes it. So **the gain
shows only with large packets, or once the operator raises `initcwnd`**. [Trunks](crossing-between-sites.md) later mended that. Under BBR a link pays this once. Under Cubic it pays after every idle spell.

Sending large chunks through one busy [door](reaching-peers.md) in each site would keep a few links warm on any network.
It was not built: a tenth of the chunks, with three fifths of the bytes, would pass through one more peer.
