# L33: a second round of `recover` forgot what the first had been made from

Area: Joining, replacing and recovering

## How it showed

The reader of [L28](l28-a-recovered-catalog-outranks-a-newer-one.md) suspected it. If two rounds of reports were each out of date by the time that they were used, the third round said "Done", and a tenant that a survivor had was gone.

## The cause

Each `recover` replaced `node/origins` with what it had revived itself. That lost an earlier origin in three ways: the replica was left alone, it was revived again and recorded with its leap, or the catalog went on elsewhere while this node's copy kept its leap. In each case the next report made the older data look like the newest.

## The fix

An origin is kept for as long as its replica has not run. That of the catalog also outlives the replica, until the node's copy changes.

## The tests

`TestRecoverKeepsWhatTwoRoundsOfOutdatedReportsLacked` in `test/cluster` is the first case. It was seen to fail on 16d2cac, and passes. `TestARevivedReplicaKeepsItsOriginThroughLaterRecoveries` in `internal/cluster/recovery` has the other two ways, for a partition.

## What it cost

One more field in `node/origins` and in the report, which earlier builds ignore.

## What failed first

Nothing.

## How it was attacked

A second reader read the change, and saw the test in `internal/cluster/recovery` fail once earlier origins were no longer carried over. No new case was tried.
