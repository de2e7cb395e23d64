# T640: behind a stock nginx, an archive that broke off passed for a backup

Area: Storage, backups and imports

## How it showed

A test of the operator's steps took a backup through nginx while the bucket was away for five seconds, and then one `--since` that. Both exited with 0, and each gave back none of 122,000 points.

## The cause

*A backup has every point, or fails.* nginx speaks HTTP/1.0 to its upstreams, where a closed connection is the end of an answer. The command took the checksum of whatever came, and listed the blocks that the archive's first file names.

## The fix

Every archive that a command gets from a node is read as a tar file on its way, and must have its end marker. Otherwise the partition is tried again. The list of rules, which is valid YAML wherever it ends, has its length under HTTP/1.0.

## What else was considered

A length on the archive would do nothing for a node of 0.3.0. To look at the last kilobyte alone would take a file of zeros for the marker.

## What it cost

Under HTTP/1.0 the list of rules is encoded twice. An earlier backup that was cut stays so, and so does one that builds on it. Another server's streamed remote read has no end marker, which the manual now says.

## The tests

`TestAnArchiveThatBreaksOffAnywhereIsRefused` cuts at every byte. `TestABackupTriesAgainIfAnArchiveBreaksOff` and `TestTheListOfRulesHasItsLengthUnderHTTP10` fail with the program of 1a1dfa2e.
