# P63: an object `latest` that can never be read stops its partition's sealing

**This bug is open.** It came with [the last fix of D46 and D55](bug-d46-a-lagging-listing-hides-a-later-list.md#a-read-that-fails). No point is lost, and no answer is wrong.

## How it showed

A second reader tried a bucket in which every read of one partition's `latest` fails with an input/output error until the object is written again, as a bad sector would in a bucket that is a folder. This was in one process, and has not been seen on real nodes.
Ten saves and ten attempts to seal all failed, with an error that names the object. Queries still had every point. With that fix taken out, the first save replaced the object, and sealing went on.

By reading, an S3 server that keeps answering 5xx for that one object does the same. Merging, expiry, purges and the collection of garbage then wait too, so the replicas' disks fill, and deleted bytes stay for longer than promise D7 allows.

## The cause

A read that fails is taken to be worth repeating, unless the object is missing, refused or has a wrong checksum. Only a save writes `latest`, and it now reads it first. So nothing mends it.

## What to do

Delete that object from the bucket. In the trial, the partition then sealed and saved its list at the next attempt. After a `recover`, first wait until the bucket's listing has caught up.

## The fix

None has been built, since this was found after the last change of the server. We kept the fix that caused it, because D46 and D55 lose points in silence, while this is logged and loses none.
A leader could overwrite a `latest` that has failed for far longer than a listing can lag, while other objects could be read.

## The tests

`TestSealingGoesOnThoughThePointerCanNeverBeRead` in `internal/shard` is marked as expected to fail. It passes with that fix taken out.
