# The engine measured the wrong things

**Found by** an independent test of roles.

| How it showed | Cause | Fix |
|---|---|---|
| An async method that sent one document of 1 MiB to 250 roles restarted its peer after about 30 | Each replay wrote every earlier argument and read it back, and only results had a limit | Inputs have a limit of 64 MiB too. A `Value` is not read back, since a walk shows that it would. A replay gets a method's time anew for each 16 MiB of JSON, so at most ten times |
| A call that had read 80 MiB of chunks could take no step | Nothing filled `chunk_reads` | `begin` does |
| A timer of 100 s fired after 198 s, when peers restarted with slow clocks | The time waited was stored only once the owner's own clock was wrong | It is stored every 50 s |
| A `Forbidden` of 9 MiB was stored and sent | `shorten` missed that variant | It names every variant |

**What was rejected.** Skipping the check of arguments during a replay would let the 250 calls end, but not in time: writing that document alone takes milliseconds, and the replays do it 31,000 times. It also needs the journal to say which checks had failed. Counting a step's texts and bytes in full broke a test that gives steps 400 MiB of bytes, which are only hashed, so those count a 256th. Sharing one limit with results would have broken calls that pass 40 MiB on.

**Cost.** A call with over 64 MiB of inputs gets `TooLarge`, even if it would have ended. Each role with a timer writes one small record every 50 s, which is 2,000 a second for 100,000 such roles.

**Left.** One turn that builds hundreds of large calls can still outlast the method's time before it is refused.

**Tests.** `volumes.rs` and `a_next_owner_whose_clock_is_behind_adds_at_most_a_minute`, in the engine's tests.
