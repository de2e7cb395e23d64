# The tests of the ruler and the shard after the last writers of version 8

[Their worlds now leave what version 8 left.](../opening-version-10.md#the-last-writers) No limit, load or seed was changed.

| Tests | Change | What covers it now |
|---|---|---|
| `v8_recordings_test.go`, and two tests of a moved recorder in `v8_left_out_test.go` | Deleted with the questions to a recorder's successors, which only version 8 asked | The histories of `owed_test.go` |
| Three tests of a lost block, and one of short memory | Deleted. They asserted when version 8 begins a gap | `lost_block_test.go` and `owed_test.go` |
| Three tests of a changed `--bucket`, and `v8_paces_test.go` | Deleted with their code | The tests of the head |
| `TestTheHoleOfARecorderThatIsSetAsidePagesNobody` | Expects no notice during the hole, which the world now makes | `owed_test.go` |
| `TestAlertsOnSeriesThatAreLeftOutPageAsIfTheyWereStored` | Its alerts begin after the gap's first window | No build evaluates that window |
| Two tests of early passes at a hole | The group waits for a sender. One that waits for the bucket now splits into lanes, and needs no early pass | |
| `TestTheFirstHeadTakesOverFromVersion8AndADiskFromBeforeLeavesItsBlocksAlone` | The old disk is run by this build | Nothing tests that an older program on that disk heeds the milestones |

## The second reader's verdict

An outside test of the fixes to rules read the change. Nothing that decodes or applies old data had gone. Two reachable pieces had, and looked harmless: an early pass no longer allows for version 8's recording by a newer expression, and a rule's `Results` are no longer updated.

It found the tests less strict in four places, which have since been mended. The test of an early pass and a new expression made no group wait, and now runs at the present version. No story of the ruler ran at version 9, nothing named `Paces` or `Results`, and nothing checked that sealed blocks are compact. Each has a test now.
