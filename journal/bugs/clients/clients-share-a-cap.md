# One client starved a capped peer's replication

An independent test of access asked a peer with `--max-upload 5Mbit/s` for its front page on 2,000 connections, with no token. With one other peer stopped, 80 of 81 writes through another gateway failed.
Short answers took no turn, and were booked without limit in the queue of calls and replication. Long ones took turns by connection, so 128 downloads left another client 1/129 of the line.

- Every answer now takes a turn, so HTTP as a whole is booked at most a quarter of a second ahead. A client holds one turn's bytes at a time.
- Short answers pass the chunks only within a quarter of the cap. Turns alone would not do: short answers could then still take all of it from the chunks.
- A client could pass for many by its `User-Agent` or `X-Forwarded-For`, from any private address. Now only an address in `--proxies` speaks for others.

Connections, memory, links and visits are not yet shared by client.

Tests: `no_flood_of_short_bookings_delays_a_small_frame`, `only_a_named_proxy_can_speak_for_several_clients`, and `crates/gateway/tests/http/capped.rs`.
Cost: programs on one machine count as one client, and so do all clients of a proxy that is not named.
