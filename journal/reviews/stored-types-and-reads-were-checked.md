# Stored types, origins, reads and versions were checked

A model that wrote none of these rules read each one, and built the input or schedule that its assumptions leave out.

## What broke

| Case | Result | Mend |
|---|---|---|
| In a foreign list, one variant knows a field and another drops a field of that name | Lost silently | Count each path, where one occurrence sufficed |
| Stored records in a foreign set, or `Foreign<Record>` in a set, that differ only in `rest` | Merged | The same, and a closed place refuses any `rest` within a foreign value |
| Stored records in a foreign field, such as a map by UUID | A client could plant and read their `rest` | `drop_rest` goes through serde, and leaves out the raw fields |
| A client's stray field in an async call that the next build resumes | Planted, or the call was parked for good | The call keeps its argument as the first build read it |
| A call that became a query, of a role that exists | A retry got a read or a 503 in place of the reply that an earlier build's write had left | A query stands only at generation 0, and an owner that may lack the role has the call wait |
| A late answer to that query, once it was a call again | "No such method", while the call ran | Answers to another task's attempts count for nothing |

A first plan had every foreign value refuse a `rest` within it. That is simpler, but a map by UUID would then wait in each weekly upgrade. So only closed places refuse.

A ported program of four roles needed the attribute and one `rest: Rest::NONE`. A new one could not have a constant parameter with a default, or store a `file::Part`. It can now, and a `serde_json::Map` too. Both were compiled, not run.

## What held

- 25 kinds of key, bare, boxed and wrapped, either fail to be written or read back, so skipping the read-back is sound for them.
- Effects keep their order through the 64 drawn schedules of restores. The test did not check that, and now does.
- By reading only: a replica's build answers no read that it can't run, and the owner's version is right in each mix of three versions with holders down or rolled back.

## What stays

- An untyped call passes on all that it is given, and a `Value` shows all that it has. Once a record is plain JSON, nothing tells its `rest` from a client's stray field, and dropping both would lose data.
- After a restore without a mark, effects waited in 3 live runs of 18. Each time `status` named the fence, and all arrived once after its generation was lowered. To avoid it, every cold start would have to skip views by the clock. Then any copy that is started for a rehearsal would fence the real fabric, so the wait is right.
- A resource gains a row whenever an idle role acts again. A shorter name for the origin can't tell a later generation from a lost one.

## Changed tests

`forgotten_effects.rs`, the simulator's check of fences and the outside judge are stricter than before: none excuses a loss by a warning, and the last two also compare origins. The cases that went tested the witness, which is gone.
