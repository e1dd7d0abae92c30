# Silence passed for a full line

**How it showed.** [Two checks](../../reviews/promises-checked-on-6bb6d23d.md) each saw a small write go unanswered for 14 s, where the limit is 10. One began just as two peers of five were cut off, and its gateway answered others promptly.

**The cause,** found by reading all that puts a write's deadline off. [On a full line that still delivers](writes-failed-on-a-line-that-delivered.md), the wait for a silent holder costs none of the budget. "Full" meant that the window to that holder had shrunk in the last 10 s.
But an overdue part shrinks it too. So a cut made its own way look full, and any chunk for another slot counted as delivery. The pin had nothing to do with it. The wait also went on for a holder that a view had marked down.

**The mend.** A line is full only if parts that did arrive have lately queued on it, for over 100 ms. Without that, the queue for a window that has shrunk moves only with what that very peer takes. Nothing is excused for a holder that is down.

| In the router's model, two holders silent | Before | The line must show a queue | Also for the wait in a window |
|---|---|---|---|
| 60 bytes | No end in 36 s | Under 10.5 s | The same |
| 12 KiB | Not measured | 15.2 s | Under 10.5 s |

On a line that is full, with both marked down after 5 s, 60 bytes took 27.5 s, and now under 15.5.

**A wrong guess.** The first mend changed only the test for a full line. Larger writes then still gained time in the queue behind parts that were being lost.

The live case was not run again, as it had shown twice in over 200 runs.

**Tests.** `the_silence_of_holders_alone_gives_a_write_no_more_time` and `a_full_line_gives_a_write_no_more_time_for_holders_that_are_down`.
