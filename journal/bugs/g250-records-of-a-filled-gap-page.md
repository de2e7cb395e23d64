# G250: an alert on records of a takeover pages once the gap is filled

Area: Joining, replacing and recovering

## How it showed

An outside test of 83ec5e3e found it, by reading the fix for E198 and E205. An alert on the average of a record is pending when the old cluster returns, and then pages.

## The cause

A takeover was judged by the gaps of the series that the records come from. The fill closes those, and the records stay short.

## The fix

If the fill came after the wait for the senders, an alert that reads through records counts as lacking all the time until the fill. Its page is held for as long as its range reaches back there.

## The tests

`TestRecordsOfATakeoversGapPageNobodyOnceThatIsFilled`.
