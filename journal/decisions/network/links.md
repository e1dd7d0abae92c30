# Links and the event loop

Two aims pull against each other. Thousands of peers must fit on one machine, so a link must cost
almost nothing while idle. A core must serve several times what etcd and SeaweedFS do, with TLS on,
so a busy link must cost few system calls and copies.

Every figure here is from a 32-core virtual machine that other work was overloading, with a load
average from 30 to over 300. CPU for each request is inflated by that, and throughput says little.
Most are single runs of 3 s. They rank designs, and need measuring again on a quiet machine.

## One task for all links

The usual tokio design has a reader task and a writer task for each link, with channels to the core.
That costs two buffers a link and a write for each frame. Here one task owns the core and every link.
Each socket has a waker that puts its key on a list, so a round reads only the ready links, calls
`flush` once, and writes once to each link that has something to send. All links share one read
buffer and one timer. The design with tasks was not built, so there is no figure for it.

Three peers, one native client, and a small program that `selvedge bench` has since replaced. CPU is that of
all three. [Requests per core](../../measurements/requests-per-core.md) follows the misses up.

| Request | In flight | Peers' CPU | Aim | Client's CPU |
|---|---|---|---|---|
| Chunk read, 4 KiB | 64 | 4.7 µs | 18 µs | 4.5 µs |
| Chunk read, 64 KiB | 64 | 62 µs | 60 µs, missed | 50 µs |
| Chunk read, 1 MiB | 16 | 1,300 µs | 700 µs, missed | 940 µs |
| Role read | 512 | 8.6 µs | 13 µs | 4.6 µs |
| Role update | 512 | 52 µs | 34 µs, missed | 7.5 µs |
| Chunk write, 4 KiB | 64 | 87 µs | 116 µs | 22 µs |
| Chunk write, 64 KiB | 64 | 515 µs | 385 µs, missed | 216 µs |
| Chunk write, 1 MiB | 16 | 9,200 µs | 5,600 µs, missed | 3,100 µs |

Through one peer's gateway, with wrk and plain HTTP, a read of one hot 4 KiB chunk took 13 µs
(SeaweedFS: 72). A role read took 49 to 58 µs with 512 connections (etcd: 52) and 37 with 64. A role
update took 85, 97 and 233 µs in three runs (etcd: 138). The profile of role reads over HTTP is flat:
task switches lead with 9%.

## Large reads are bound by memory, not by encryption

The guess was that AES-GCM would lead. It is 7 to 12% of the profile. The kernel's copy out of the
page cache is 15 to 25%, the kernel's zeroing of socket pages 11 to 16%, and zeroing our own read
buffer 4 to 10%. Only the last is ours. Two runs of each variant, in turn:

| Variant | 64 KiB | 1 MiB |
|---|---|---|
| A new buffer for each read; write after each 512 KiB read | 72, 70 µs | 1.3, 1.2 ms |
| The same, writing only at the end of the round | 75, 70 µs | 1.2, 1.4 ms |
| **Buffers used again; write after each 512 KiB** | 65, 63 µs | 1.0, 0.98 ms |
| Buffers used again; write after each 200 kB | 59, 65 µs | 1.1, 1.1 ms |

Using buffers again stayed. Writing early, to send bytes while they are in the processor's cache,
showed no gain beyond the noise. It stays because it lets buffers come free within a round. What is
left to try is kernel TLS with `sendfile`, which would need the core to pass file ranges, not bytes.

## Memory

The first peer that ran took 70 MB, of which 63 MB were huge pages that mimalloc had asked for. With
120 peers of about 100 links each:

| Allocator | Private | Resident |
|---|---|---|
| mimalloc, huge pages turned off by the peer once it runs | 12.5 MB | 25.1 MB |
| **mimalloc, huge pages off from the start** | 9.1 to 10.0 MB | 21.0 MB |
| glibc | 6.3 MB | 18.1 MB |

About 11 MB of each resident figure is the program's own file, which all peers share; one peer's
proportional share was 9.7 MB. The aim of 15 MB resident is missed either way. glibc took 86 µs and
1.5 ms for the two large reads where mimalloc took 64 µs and 1.1 ms, so mimalloc stayed. Launchers
turn its huge pages off through the environment, and the simulator keeps them.

An idle peer took 2.2 to 3.5 ms of CPU a second, against an aim of 1.7. It sends and receives nine
frames a second, in 32 system calls. That leaves few calls to remove, so the next step is to measure
on a quiet machine, and then to send fewer heartbeats.

aws-lc seeds its generator from CPU jitter, which was a fifth of the profile of 120 peers starting.
`.cargo/config.toml` has it use the kernel's generator. A build outside this workspace lacks that.

## Crossed dials

Fellow holders adopt a view together and dial each other at the same moment.

| Option | Cost |
|---|---|
| Send nothing until the hello is answered, then keep one link | A third round trip on every dial |
| Keep both links | Up to twice the sockets, for as long as both are in use |
| **Send with the hello; the higher address drains its own link, says bye, then moves** | That end's new frames wait one round trip, only when dials cross |

A crossed dial must be told apart from a peer that has lost the old link. No timeout is needed: if
the old link's hello was heard before the new link was accepted, the other end had the old link and
dialled anyway, so the old one is dead. A test runs 100 seeded interleavings, and checks that one
link is left and that every frame arrived in order.

## Coming back from a cut

TCP doubles its wait after each loss, so a link can stay silent long after a cut heals. Links break
after 5 s without an acknowledgement, which is longer than the pauses that a fabric rides out, and a
dial is abandoned after 3.5 s. With eight peers in four network namespaces and one bridge port
unplugged for 8, 14 and 30 s, a view had all eight up again 0.9, 2.3 and 3.8 s after the heal. How
much of that is TCP, and how much the returning peers' proof of contact, was not separated.

## The fault switch

Faults are made by the receiver, from the sender's site in its hello, so that hosts need no common
clock. Only a client delays its own frames, which saves peers a wake-up. A dial is charged its two round trips. The faults are a file and a signal, not an HTTP
request, because a paused peer can't answer and a restarted one must know its faults before its
first frame. Its known gaps:

- A cut drops whole frames above TCP, so it shows no backoff. The link breaks when the cut heals.
- A peer without power hangs with its sockets open. Its kernel still acknowledges bytes.
- A slow disk delays results. It does not lower the disk's throughput.
- A refusal from a peer with no link in the last minute comes without delay, as its site is unknown.

## The rules in detail

- Until its hello is accepted, a connection may send only link signals of at most 1 KiB, and it is closed after 10 s. A frame over 16 MiB or a malformed stream closes that link alone, and the other end is told why.
