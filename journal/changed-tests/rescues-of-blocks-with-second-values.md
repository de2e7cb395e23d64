# Rescues of blocks with second values

The stories in `internal/shard/rescue_order_test.go`, and `rescueFromDifferentLists` in `rescue_test.go`, seal two values for one time into two blocks. They then check which of them a rescue keeps.

Since [T605](../bugs/t605-a-refused-value-is-answered.md), a seal leaves the second value out. Its block was never made, so the stories failed while they were setting up.
Earlier releases have made such blocks, and so does a seal that cannot read the first. The stories now seal a point that lies within an earlier block without the comparison, through `sealKeepingSecondValues`.

They build the same blocks as before. No assertion was removed or loosened.

## The second reader's verdict

An outside test of the fixes read the change, and did not run it. The old test was not wrong, but its setup no longer works. The new one is as strict.
