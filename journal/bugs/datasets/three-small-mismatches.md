# Three small mismatches of S3 and Python

**Found by** an independent test of the clients.

| What happened | Cause | Fix |
|---|---|---|
| `?t=123` on an object gave 501 | Any unknown parameter counted as another operation | Only those that S3 defines do |
| `response-content-disposition` was ignored | Nothing read it | A reader may choose the four headers that describe content. The two about caching stay ignored, or a reader could have a cache outlast a takedown |
| A retry with a key gave 422 if a nested mapping had another order | Only the top level was sorted | With the caller's own key, all levels are |

**Cost.** A role that keeps raw JSON gets such mappings sorted. Sorting at the owner would have cost every call a parse.

**Tests.** `test_a_reader_chooses_headers_and_unknown_parameters_mean_nothing` and `test_a_key_holds_for_equal_arguments_in_any_order`.
