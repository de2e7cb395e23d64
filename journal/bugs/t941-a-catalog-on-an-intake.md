# T941: a catalog that went on from an intake took no layouts from the bucket

Area: Joining, replacing and recovering

## How it showed

An outside test of the operator's tools found it. A storage node and an intake had missed a tenant of 13 partitions, and the intake's catalog was kept. The tenant's answers were empty. Its senders made it again with 8, and a restore from the bucket then gave 5,580 points for 3,000.

## The cause

*The survivor that keeps the catalog reads the bucket.* It did so only if it also kept a partition.

## The fix

It now does in either case. So `recover` on such a node needs the bucket's credentials too, or `--without-bucket`. A node that never ran with `--bucket` still cannot look.

## The test

`TestACatalogThatGoesOnFromAnIntakeTakesTheBucketsLayouts` in `test/cluster`.
