# A late untag undid a later tag

The tests that hold every change of the OpenAPI document across a later one had no value for `{tag}`, and failed on that alone. With a value they passed. The bug showed only on reading the route's code beside that of a dataset's settings.

A change to a tag that found its work done returned early, and did not raise the dataset's revision. So `DELETE …/tags/v?revision=5` could be held up and given up, `PUT …/tags/v?version=1&revision=5` be confirmed, and the `DELETE` then act. The version lost its tag, and could be retired. The opposite order brought a tag back.

Such a change now counts as a revision, as a setting does that changes nothing. If it is outdated itself it still succeeds, so a repeat needs no key. A retirement may go on returning early, since nothing undoes it.

The test is `a_tags_change_that_finds_its_work_done_ends_an_earlier_one`. It got 200 for the held change before, and gets 412 now.
