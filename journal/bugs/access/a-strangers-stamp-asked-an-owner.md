# A stranger's stamp asked a catalog's owner

An independent test of dated calls found it. A read that carries a stamp waits for the last turn of the dataset's catalog. The gateway asked that owner before it looked at the token, for any text as a stamp, so strangers could put all their reads on one peer.

Such a read now needs a token, and gets 401 without one. To pass the stamp over in silence would have given a writer who left the token out a read that shows nothing.

The test is `test_only_a_tokens_read_can_wait_for_a_catalogs_owner`.
