# T100: a replay lost a point whenever a series passed between two rules of one name

Area: Storage, backups and imports

## How it showed

An outside test of the rules' tools recorded `queue:cost` by `queue < 5` and by `2 * (queue >= 5)`. Only 54 of 60 windows got a point, and the command reported all as added.

## The cause

The replay took one rule at a time. The first wrote a stale marker into the window in which the second takes over, and a stored marker stays. The replay passed over that refusal, and had counted the point already.

## The fix

A rule's markers wait until all values are written, or until a rule that reads them has its turn. A marker gives way to a stored value. A value that meets a marker from an earlier run is counted as left out, and the command says to delete that time and exits with 3.

## What else was considered

A value could replace a stored marker. That changes what applying an entry does, for every sender, and answers that were given would change.

## What it cost

The markers are held in memory until then. A replay over an earlier marker exits with 3, where it was silent.

## The tests

`TestAReplayLosesNoPointWhereASeriesPassesBetweenTwoRules` also has a reader of an ended series, and follows the advice. It fails with the program of 1a1dfa2e.
