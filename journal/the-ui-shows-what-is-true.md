# How does the UI keep from showing what is not so?

Date: 2027-01-08. Status: current.

Someone used the UI of 8159ec6b in Chromium as a newcomer would. Most of the wrong pages that they found had one of five causes.

| Cause | How it showed | The mend | What lost, by argument |
|---|---|---|---|
| One parser read the durations of programs and of people, and gave 0 for the rest | A backtest with `5 min` fired 115 times for a true 12, and a silence of `30M` lasted 900 days | Every typed duration becomes Prometheus's form, or is marked at its field | Reading `M` as minutes. Imported dashboards mean months by it |
| A lost answer was taken for a failed change | A second Save made a second rule. The code for dashboards and silences did the like | A form remembers what it has sent, and its next try replaces that | Skipping a rule that is there already, which fails if the user edits between the tries |
| What the page showed was not all in its address | Links had an old query, no tenant and no picked series | Leaving the editor runs its query, and the other two go into the address | Having each link read the editor, which leaves the address bar wrong |
| One word stood for two states | A failing rule did not count as firing. An unready node was not "up". A late partition looked like a leaderless one | Each state is counted by itself | |
| The import dropped fields that it did not know | A stat of a label showed 1, and nothing was listed | Older mappings are converted, and one table names what changes a reading | Listing every unknown field. Most are style, and would bury the rest |

## What is left

- The import's table comes from reading the format, with no other tool at hand to compare pictures with. It may lack fields.
- A new rule whose answer was lost is still saved twice if its group is changed before the next try.
- The UI cannot see the silences of an outside Alertmanager.

`test/e2e/ui_truth_test.go` has the right value for each case.
