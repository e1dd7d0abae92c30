# Fitting Lanternway to 1,000 machines

[The last attempt](full-size-on-an-ordinary-internet.md#1000-machines) failed 61% of its requests. Since then small frames and most bodies go as direct datagrams, which have never left one machine.
Each question below was written before its machines were started.

## 1. What does a datagram cost on a rented machine?

On one machine a packet costs a few microseconds, and every path carries 1,500 bytes. Rented machines send through a tunnel on their own core, with packets of either 1,500 or 60,000 bytes.
The estimate of 50 µs a packet and 10 ms a megabyte was fitted to TCP and QUIC. Do datagrams use the large packets, and how much of one core do four peers, a client and the tunnel take at 150 requests a second?

Twelve machines of one core answer that, in four sites. They also show whether `bench/many_hosts` works with a real loss of power.
