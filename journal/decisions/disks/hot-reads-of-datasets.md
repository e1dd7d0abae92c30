# Hot reads of datasets

## The problem

A read of a 1 kB file over `/d/` took ten to sixteen times nginx's CPU, and a gateway used one core. Each read asked the peer for its view, asked the catalog, and fetched and decoded every page on its path.

## The design

- **Readers share the next question to the catalog.** None gets an answer to a question that was sent before it came, so changes act as soon as they did. A lease would spare the question, but would rest on a clock. The next question waits at most 2 ms for the last, so a far catalog adds no second round trip.
- **Pages and lists are kept decoded,** by hash, under the policy of the [callers' chunks](../network/chunks-in-the-caller.md). A range finds its piece by bisection. Listings use what is there and add nothing.
- **A connection that reads a dataset moves to another thread,** with its socket. All other requests need the peer anyway, and stay on its thread. Threads begin only as connections need them, so an idle peer or one with one core has none.
- A body that lies in one chunk is sent whole, with none of a stream's machinery, and a small file is hashed once where it was hashed six times.
