# A7: with name translation, two spellings in separate requests become one series

Area: Queries, the UI and the commands

Harm: Wrong answers

**A part of this bug is open.**

## Known issue

With name translation, `a.b` and `a_b` in separate requests share a series for their first points, and for good if they keep to different nodes.

## How it showed

A review of the documents of 1a1dfa2e found it among our limits. A gauge `a.b` of 1 and a gauge `a_b` of 2 both got 200, and made one series that changed. A program that has been respelt sends the same two requests.

## The fix, and what is left

A node now [keeps senders apart once it sees them take turns](../senders-that-take-turns.md). That page has the rule, the options and the costs.
For their first points there are two histories. For senders that keep to different nodes a fix is possible, at the series' leader, and is not built.

`TestTwoSpellingsInSeparateRequestsShareNoSeries` in `test/cluster` is marked as expected to fail.
