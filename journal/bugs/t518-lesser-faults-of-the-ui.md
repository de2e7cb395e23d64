# T518: lesser faults of the UI

Area: Queries, the UI and the commands

An outside test of the UI in Chromium found all but the last, which a test of the fixes to access found.

| How it showed | The cause | The fix |
|---|---|---|
| Discard dropped a changed draft | It passed the guard against leaving | It asks |
| Panels of one title shared their legend's pick | The address named a panel by its title | It adds the panel's place. An older link opens without its pick |
| A minimum above the maximum gave a blank graph | Nothing compared them | The panel says so |
| 999999 was shown as "1000k" | The unit was chosen before rounding | It is chosen after |
| History's alerts were three characters wide on a phone | The column could break anywhere | It has a least width |
| The map of partitions was distorted | Two pages styled one class | One was renamed |
| A tenant without receivers learned only on submitting that it cannot silence | Only the refusal told it | The form asks at once, and then counts no alerts |
| A revoked token's secret stayed on the screen | Nothing tied it to its token | It goes with it |
| "90 days" got an error about JSON | The field was plain text | It takes durations as the others do |
| A save without changes made a mistyped tenant | It sent an empty change | It sends nothing |
| A sign-in that ended took an unsaved rule with it | The form to sign in replaced the page | A page with unsaved changes stays beneath that form |

The tests are in `ui_dashboards_test.go`, `ui_rights_test.go` and `ui_times_test.go` of `test/e2e`. They also cover what the outside test had not tried: a team's token and its scopes, a token that ends, and an answer that lacks whole series.
