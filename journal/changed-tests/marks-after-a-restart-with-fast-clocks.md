# Marks after a restart with fast clocks

`TestNoClocksOutvoteTheSenders` and `TestTheWatermarkFollowsTheSendersOfAClusterThatStartsAhead` expected nodes that restart with a fast clock to keep the true time or mark their answers. The code for that caused [T1220](../bugs/t1220-one-slow-node-shuts-out-two-right-ones.md) and [T1222](../bugs/t1222-a-late-exporter-marks-other-tenants-queries.md), and was undone before any release.

Both tests are weaker by that one check, which is now a marked test of [A33](../bugs/a33-a-cluster-that-starts-with-its-clocks.md), for a single node. Their checks of watermarks, steps, slow clocks and recovery are unchanged.

## The second reader's verdict

A second reader does not find the rule met: the old checks were not wrong, since an empty answer that passes for complete is still a bug, and what replaces them is less strict. Undoing the code is justified by T1220 and T1222, the loss is stated under A33, and the other checks are indeed unchanged, but this is a bug reopened and not a test corrected. The marked test asks one node once, where the old checks covered three to five nodes, only some of them fast, nodes without an intake or replicas, a second restart, and a mark that lasts for 12 to 21 minutes, so a fix for a single node would pass it. The removed checks should return as marked tests of A33, above all that each node keeps the true time or marks its answers when half or most restart ahead.

## Since then

Both checks are back as they were, in marked tests of A33. `TestNodesThatRestartAheadKeepTheTrueTimeOrMarkTheirAnswers` plays the same seeds, and `TestQueriesStayMarkedWhileAClusterIsAheadOfItsSenders` has one node and three, and both restarts.

## A later verdict

A second reader compared the marked tests with the checks that were removed. For fast clocks they have the same condition, seeds and lengths of time, and the second restart is now a case of its own. The seeds share one mark, so one failing seed would hide a fix of the others, but no partial fix can pass.
