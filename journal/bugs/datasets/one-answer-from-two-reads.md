# One answer rested on two reads of the catalog

An independent check of a record of requests saw S3 say `NoSuchKey` of a file that existed, while its dataset was being made public.

**Cause.** It took "private" and then "public" for "that version is not kept". `/d/` had a like gap, and its list of versions could show one that was published after the dataset turned private.

**Fix.** Both use `resolve_or_latest`. A version that is found takes one read. One that is absent must be so both before and after the read of the settings. Lists leave out, or ask again about, versions that are newer than that read.

**Cost.** A third read for an absent version. A version that is both published and retired between those reads counts as absent.

**Test.** `test_a_file_is_never_denied_while_its_dataset_opens`.
