# A peer never settled

The sweep found this at seeds 1641003791 and 1641008479. In a fabric of three, one peer returned, and another's disk died for good. The first never got its roles back.

A returning peer settles once it has compared each slot with every member that is up, and [a dead disk can't list its names](dead-disks-cannot-list-names.md). Settling proves nothing, and only brings roles back. So a member that has said that it can't list them now counts as heard for that.

The test is the scenario `settling-beside-a-dead-disk`, whose eight seeds all failed. It costs nothing.
