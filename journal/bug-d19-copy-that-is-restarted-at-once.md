# D19: a copy that is restarted at once overwrites the newer dashboards in the bucket

**This bug is open.** It is what the fix of [D9](bug-d9-copy-that-is-seconds-old.md) leaves.

## How it shows

A node starts from a copy of its disk that is seconds old, takes 200 writes, and is restarted within ten seconds, before its first save. The bucket then has the older version of a dashboard, and lacks one that was added after the copy was made. By reading, any change of leader does the same.

## The cause

The second term begins after the saved index, so its leader takes the saved documents for those of an earlier leader of its own log.

## The test

`TestACopyThatIsRestartedAtOnceOverwritesNoNewerDashboard`, a slow test in `test/cluster`.

## What was tried

Nothing was written. Saving as soon as a term begins would only narrow the gap. The log must record each save under a random number that the saved documents repeat, which takes a new kind of entry.
