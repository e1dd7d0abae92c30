# Undated changes acted late, and orders ignored their keys

**Found by** a review of the known losses.

**How it showed.** A drop that a proxy had held for 11 s acted, unless its sender had thought of a stamp. And `PUT /v1/roles/list` with a count of 20 and an `Idempotency-Key`, then 30, then the retry, left 20. A drain did the same.

**Cause.** Safety was the sender's choice. It had been [left so](a-senders-last-word.md#a-request-with-no-stamp) to keep `curl -X DELETE` working. Keys had been refused one route at a time, as each was found.

**Fix.** Whatever destroys, exposes or publishes needs a stamp or a revision. Otherwise it gets 428, with a fresh stamp, so a person needs two requests as before they needed one. An order is made only from a `Stamped`, and a dataset is changed only through `consent::of`.
A key is refused in one place, before routing, unless the route is a call or a publication. A test takes its requests from the OpenAPI document, so a new route is tried with no edit, and passes undated only if it is listed as harmless.

## Where the line is

| Change | Rule | Why |
|---|---|---|
| `undrain`, `$resume`, a count of roles | Stamp | They destroy nothing, but undo a later order |
| A catalog's own methods | Stamp | `retire` with no basis could be called as any role's method is. The review had missed this way round |
| Other calls | None | The gateway can't know what a method does, a stamp would double each call's round trips, and a key makes the retry the same call |
| Storing, drafts, making a pin | None | They only add. A late one meets the drop or the takedown |
| Accepting a loss | Its view, as before | It covers only what its sender saw |

Storing refuses a key too, though a repeat is harmless: the same key with other bytes would be stored, where a call gets 422.

## An upload whose sender has left

[No gateway can be sure](a-senders-last-word.md#an-upload-whose-sender-has-left) that a sender is still there as it commits, so this can't be prevented. It did harm because the sender had no way to settle the outcome: its next publication could be overtaken by the one that it had given up.
Now it has. With a revision, the old upload acts before the next change or never. With a stamp, it acts within 10 s or never. That is any unanswered request's outcome, and the manual says so.
The rule that took an open connection for consent to any later revision is deleted.

## Not chosen

These were reasoned, not built.

| Option | Why not |
|---|---|
| Remember orders' keys | They would live in views, which every peer keeps. An order can be looked up, so its sender needs no receipt |
| Let a stamp date only the start of an upload | A proxy can keep the connection open long after its client has gone |
| Refuse a stamp that is older than the dataset's last change | It would settle a stamped change at once. But two clocks and a round trip decide it, so back-to-back changes would be refused at random. A revision says the same exactly |
| A stamp that works once | Each gateway would have to ask all others |

**Cost.** Scripts that use `curl` for these changes must send a stamp or a revision. Two one-step uploads to one dataset at once no longer both succeed by revision; the second gets 412, which a draft avoids. The command line and both clients already dated everything.

**Tests.** The gateway's `undated.rs`, `an_upload_whose_sender_has_left_never_acts_after_a_later_change` and `an_upload_whose_sender_has_left_acts_only_while_its_stamp_is_young`.
