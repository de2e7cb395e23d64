# X28: a panic in a listing or a search kept the index's lock

Area: Tenants, strangers and overload

## How it showed

[X26](x26-a-panic-keeps-a-lock.md) left these. After a panic that a query recovered from, the tenant's index stayed locked for reading, so that no new series could be applied again.

## The cause

Eight places in `shard/index` released the lock without `defer`.

## The fix

Every reader of a view now releases it by `defer`.

## The tests

`TestAReaderThatPanicsReleasesTheIndex` in `shard/index` now panics in five readers, and found the lock held with the old listing code.

## What it cost

One deferred call for each stride of series or list, which was not timed.

## What failed first

Nothing.

## How it was attacked

A second reader saw its test fail once the lock was released without `defer`, and read every place where `shard/index` takes a lock. Those that still lack a `defer` add, remove or copy series, and no query runs them. Nothing was found.
