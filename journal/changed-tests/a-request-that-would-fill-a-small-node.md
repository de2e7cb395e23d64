# A request that would fill a small node

`TestARequestThatWouldFillASmallNodeIsRefused` in `test/cluster` demanded 413 for a valid request of 150,000 series at a node with 128 MiB. Senders drop what gets 413, which is [A74](../bugs/a74-an-expired-token-or-a-small-nodes.md).

Such a request is now stored in parts, and `TestASmallNodeTakesALargeRequestInParts` counts the points of one as long. The old test has a body that is larger than the node's allowance by itself. It still demands a refusal that names `--memory`: 503, or 413 for Telegraf. It now also checks that nothing is stored.
