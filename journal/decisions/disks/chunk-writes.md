# Writing a chunk: three copies from the writer, or one holder forwarding

A writer that sends three copies pays for them on its own uplink. Commit `9d98f1f` has the other
side, as `experiment = "forward"` in a scenario's `[sim]` table: the nearest holder gets the one copy,
passes it to the others and relays their answers.

`chunk-writes.toml`, simulated, seed 1: 60 peers in 12 sites, 2,000 writes a second of 4 KiB to 1 MiB,
and one peer killed at 12 s.

| Variant | p50 | p99 of the median second | p99 from the kill on | Between sites | Messages | Peers' CPU |
|---|---|---|---|---|---|---|
| **The writer sends three** | 70 ms | 112 ms | 113 ms | 7.86 GB | 417,000 | 8.7 s |
| One holder forwards | 83 ms | 175 ms | 173 ms | 7.87 GB | 498,000 | 11.9 s |

The writer sends three. The guess was that forwarding would save wide-area bytes. It can't: the
holders are in three sites, so a chunk crosses once into each that is not the writer's, whoever sends
it. Forwarding only moves two thirds of the sending from the writer to a peer, and puts a second trip
and one more process that may pause in the way of every write.

The simulator gives a client a link of 1 Gbit/s to each peer and no shared uplink, so the case for
forwarding, a writer on a thin line, is not in these figures. Such a writer can send its one copy to
a gateway over HTTP.

Messages, bytes and CPU are totals of the whole run, founding and heartbeats included.

## The rules in detail

- `put` cuts a file into 1 MiB chunks and keeps up to 16 under way. It then stores a chunk list that names them; a file over 16 GiB gets a list of lists. The file's hash is that of its top list, not the BLAKE3 of its bytes. That list is stored last, so a hash that can be read names a whole file. Equal files get equal hashes. `get` checks every chunk against its hash. Both try a chunk three times, each until it has stood still for 10 s. `put` sends one copy, and nothing that is stored already. In Rust, use `Client::put_file` and `Client::get_file`.
