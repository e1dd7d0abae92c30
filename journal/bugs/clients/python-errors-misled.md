# Python's errors misled

An independent test of the clients found these. The tests are at the end of `test_python_answers.py`.

| What happened | Cause | Fix |
|---|---|---|
| Asking again with a key raised `RefusedError`, though the call had run | Doubt began anew with each request | A refusal of a call with the caller's key is `UnknownOutcomeError`. That costs a key's first use the certain answer |
| An error in a worker hung `multiprocessing.Pool` | Two errors could not be unpickled | They say how they are made |
| `put_file` took a local read error for the network's | urllib3 wraps every `OSError` | It is carried through, as an archive's is |
| The path `a\0b` was published as `a` | tar ends a name there | It is refused |

A keyed retry whose nested mapping has another order got 422, until [a later fix](../datasets/three-small-mismatches.md).
