# U110: a move to another bucket opened a recovery

Area: Joining, replacing and recovering

## How it showed

Three nodes moved as the manual says, with eleven changes of the catalog in the two minutes between the copy and the restarts. Every answer was then marked, recording rules stopped, deletions got 409, and a token's reads 503. With one change all was well.

## The cause

The catalog remembered the marks of its last eight saves. An older copy of itself therefore looked like a future that it had lost. Until [recoveries stayed open](../open-recoveries.md), that had only cost a line in the log.

## What fixed it

A mark is now a process's random number and a count, and the catalog keeps the highest of each of 128 processes. More marks alone would only have moved the limit, since a busy cluster saves every ten seconds and a copy takes hours. `TestACatalogKnowsEverySaveOfItsOwnPastAndNoOther` plays 50 forks.
