# A keyed `$discard` ran twice

**Found by** an independent test of [the fix for hidden messages](waiting-messages-were-hidden.md).

**How it showed.** A discard for a missing kind was repeated with its key once the kind had come, and dropped a second message. By reading, so does one that is repeated after the kind has gone.

**Cause.** The router turned the call to the message's sender. So which role remembered the key depended on the view.

**Fix.** A call with a key goes only to the role that it names. For a missing kind it fails, and gives the call to make at the sender. One without a key is still turned, since nothing repeats it elsewhere.

The receiver's warning of a gap said that it had taken the discarded message. It can't tell a discard from a declared loss, and now names both.

**Not built.** Asking the sender first whether it knows the key mends only one of the two orders, and takes a key of the sender's own callers for a repeat.

**Cost.** Python gives every call a key, so its users must name the sender.

**Test.** `a_keyed_discard_drops_one_message_though_its_missing_kind_comes`. It replaces the expected failure, whose first discard is now turned down.
