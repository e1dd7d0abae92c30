# An async call waited for the memory that its replies held

**Found by** an independent test of roles.

**How it showed.** A method that read 80 pages of 1 MB stopped at page 50 for good, and other roles got 503.

**Cause.** Only a chunk could be turned down. Replies were recorded until the role that gave them had no room to keep its own copy.

**Fix.** A read whose large reply finds no room gives `TooLarge`. After any other large reply, a call that may be what fills the memory gets `TooLarge` for its next call, and may then undo its work. A full role keeps no reply of a read: it runs the read again for a repeat, and takes no later message of that batch.

**Test.** `a_call_whose_replies_fill_the_memory_is_told_so` and `a_role_reads_more_of_a_full_role_than_it_did_before`, in `crates/core/peer/tests/wire/memory.rs`.

**Cost.** A page may be read twice.

**What failed.** The first fix missed async methods' replies, which come as messages and were judged by the larger budget of roles that are called. It also put a page off, as a chunk is. That held up the role's later messages to the same receiver, even the one that would have freed the room. `a_page_that_finds_no_room_holds_up_no_later_message` shows that.

**Left.** Calls of methods that write, if they are all begun at once, can still wait for their own replies. None can be turned down, since each has taken effect.
