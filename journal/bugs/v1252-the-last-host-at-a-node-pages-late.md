# V1252: the page of the last host at a node can come late

Area: Late data

**This bug is open.**

## Known issue

If a host dies while its only node is away, and that node's other hosts go elsewhere, its page can come about 20 s later than the simulation allows. No test shows it yet.

## How it showed

CI plays seeds 1 and 2 of this story. Seeds 11 and 12 fail, with and without the fix of [V1250](v1250-several-hosts-at-a-node-were-taken-for-one.md), and so does seed 4 for a dark node:

    go test -tags slow ./test/sim/alerts -run TestAHostThatDiesWhileItsOnlyNodeIsAway -first 11

At the limit the doubt has closed, and has 14 to 19 s left to run. So the page is late, and not lost. We have not looked for the cause.

## Another seed

`TestTheOneHostAtANodeIsAwaitedWhenMostTenantsStopWithIt` fails with seed 12, by "early watermark": the watermark passes the first point that is cut off by 0.24 s. That is 12 s after the cut, and so before any census. The cut seems to be noticed a tick too late.
