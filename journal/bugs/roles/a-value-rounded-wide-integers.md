# A `Value` rounded wide integers

**Found by** an independent test of roles.

**How it showed.** A method stored its `Value` parameter. 2^64+1 got 200 and read back as a float. An object that begins with serde_json's private name for raw JSON read back as something else.

**Cause.** Only writing was checked, and a `Value` loses as it reads.

**Fix.** Whatever a role reads, from an argument, a reply, a step or its state, is refused if such an integer or name is missing when it is written again. An integer whose float prints as the same digits passes, since JavaScript writes large floats so.

**Test.** `crates/core/role/tests/engine/odd_json.rs`.

**Cost.** One more pass over the JSON of each value that is not plain. A float beside a `Value`, or in a tagged enum, now refuses such an integer too.

**Not done.** serde_json's `arbitrary_precision` would change every crate in a user's program, and breaks floats in tagged enums. A native client that asks for a reply as a `Value` still gets serde_json's rounding.
