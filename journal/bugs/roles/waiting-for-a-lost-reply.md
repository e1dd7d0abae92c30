# An async call waited for ever for a lost reply

After `declare-lost` took a role back to before a reply, it sent the request again. The receiver answered the repeat with the empty reply that means "the real one will follow", and none did.

Answering the repeat with an error would mend only that case. The request may have been acknowledged in a turn that survived, or the receiver may have lost the call. So a role that awaits such replies asks
each callee every 30 s which of those calls still run. For the others the callee sends an error, as an ordinary message. That comes after any real reply, and is then ignored.
The question is a request for a method with no name, which an older build answers to nobody.

Tests: `lost_replies.rs` in the engine's tests. Cost: a timer while a role awaits another's async method, and one message for each callee in 30 s.
