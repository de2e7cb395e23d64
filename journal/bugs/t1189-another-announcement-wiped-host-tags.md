# T1189: another program's announcement wiped a host's tags

Area: Queries, the UI and the commands

An outside test of the fixes to the intake found it. No release had it.

## How it showed

`{"system": ["env:prod"]}` was followed by `{"otel": ["team:x"]}` for the same host. Both got 202, and the next point had neither label.

## The cause

Any `host-tags` replaced the Agent's, even one without `system`. **The rule:** an announcement speaks only for the sources that it names.

## The fix

Only a `system` list changes a host's tags. An empty one removes them. Other sources' tags are still not stored.

## The test

`TestAnotherProgramsAnnouncementLeavesTheAgentsTags` in `test/cluster`.
