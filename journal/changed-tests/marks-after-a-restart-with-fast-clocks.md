# Marks after a restart with fast clocks

`TestNoClocksOutvoteTheSenders` and `TestTheWatermarkFollowsTheSendersOfAClusterThatStartsAhead` expected nodes that restart with a fast clock to keep the true time or mark their answers. The code for that caused [T1220](../bugs/t1220-one-slow-node-shuts-out-two-right-ones.md) and [T1222](../bugs/t1222-a-late-exporter-marks-other-tenants-queries.md), and was undone before any release.

Both tests are weaker by that one check, which is now a marked test of [A33](../bugs/a33-a-cluster-that-starts-with-its-clocks.md), for a single node. Their checks of watermarks, steps, slow clocks and recovery are unchanged. This has yet to have a second reader.
