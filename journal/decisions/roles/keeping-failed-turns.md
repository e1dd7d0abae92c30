# Keeping failed turns

[Recent turns](looking-inside-live-roles.md) live in their owner's memory. In a trial, 6,000 more calls, in 26 s, pushed a bad turn out, and a dead owner's inputs were lost. A failure is mostly noticed hours later.

## Where

| Option | For | Against |
|---|---|---|
| Every input and some checkpoints, as chunks | Any turn can be replayed, and a role restored to a past moment | Each argument is stored twice more, and a busy role writes gigabytes a day |
| A file on each holder, sent by the owner | Takes nothing from the role | Needs its own replication, repair, moves, backup and deletion, and a holder that has lost the slot never hears of a deletion |
| **Entries of the role's own state** | The failed turn writes them, so all of that exists | They take roles' memory, so they need a budget |

Only the last was built. It adds no message and no format but a space of keys. With no failure, a simulated run has the same trace hash as before.

## What

A role may have 1 GiB, so a failure keeps only the spans of keys that its turn read, with what was in them. An async call reads its whole journal, so every earlier answer comes along. Maps under 16 KiB are kept whole, since a mended build reads further than the one that failed. Where it reads beyond the spans, it gets the captured state and a warning.

- **Running the failed turn again to note its reads** would have cost plain turns nothing. But it doubles a slow method, logs each line and panic twice, and misses what a static caused. So every turn notes its keys in one buffer that is used again.
- **A wrong guess:** that only reads which reach the stored state need noting. A run of removed keys also hides those that were absent, so a key that was added later showed through. A test with random reads and writes found it at its 15th seed.
- **Chunks are kept by hash.** Their bytes would be out of a takedown's reach, or would have made it answer "a call still has a copy" for 30 days.
- **A method that never returns** leaves no turn. Its caller's retry could stand in, but under load the first call that is refused is somebody else's. So each input is copied to the watchdog, which sends it with its report, and the next owner keeps it with as much of the state as fits. It must pass through the environment of the next process, hence 24 KiB. `replay` runs it only when asked.
- **A read that panics** is run once more as a turn, at most once a minute. Stock roles keep no rejections, which are their answers to mistakes.

## Which

A ring of the last 16 fails as the old memory did: one common rejection fills it in a second. Failures are alike if method, class and first three plain words are, and of those the first and the latest stay. A method writes at most four of a class in a minute. In a test, three rare failures outlast 40,000 common ones, half of which begin with data.
At first any repeat could give way, and since the list is also what limits the rate, that test wrote eight a minute in place of five. Now one of the last minute gives way only to a worse class.
A rare rejection is still lost if it begins as a common one does, or if its own method's errors begin with data.

The share of a peer's memory is checked only by owners, so a peer that owns nothing may hold more. Failures end at the role's next start or failure after 30 days. A timer would have kept idle roles awake.

## Quotas

At first failures were left out of named tokens' quotas, since they have a budget of their own. A check of the promises then had a token with 1 MB make roles keep 24 MB of rejected arguments, which also used up the room for everybody's failures.
Charging all of them would let a caller's ordinary mistakes eat its quota for a month, and keeping none would hide the panics that such callers cause. So a token with a quota pays for its calls that panic or wait, and its rejected calls and its reads are not kept. With no room left, such a call is refused. An async call's later turns are charged to nobody, as is all else that they store.

## What it costs

Instructions under callgrind, in the development profile, for 10,000 requests to three lists on three simulated peers. The whole simulation takes 355,300 for a write, of which about 206,000 are in the peers' cores, and 123,500 for a read.

| Added to | A write | A read |
|---|---|---|
| Recent turns and noted reads, as ported | 4,712 | 1,332 |
| With numbers of fixed width, no noting for a list's reads, and the counts by method | 5,222 | 1,227 |

The counts are about 550 of each. I expected the fixed width to save more: most of the rest is in small appends to two buffers, and in looking the role up by name. In both rows, 863 of a write and 236 of a read are in the peer's `pump`, whose source did not change, and I have not found why.
So a write is 1.5% dearer and a read 1%. The main job's requests are 7% writes and 20% reads of roles, which makes about 600 instructions a request. A release build was not counted, and no live run was timed.
