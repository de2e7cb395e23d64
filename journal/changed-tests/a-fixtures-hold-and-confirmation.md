# A fixture's hold, and confirmation

Date: 2027-01-10. Status: current.

`TestTheDataOfEachReleaseIsStillRead` opens each release's folders, in which a tenant is held, and shows that its alert stays back until a release and then pages.
That tenant has a retry horizon of an hour, so that the hold outlasts the test. Once [confirmation](../confirmation.md) was on, its gap also took an hour to confirm, and the page never came within the test.

The test now sets `confirm_seconds=0` before the release, and checks the hold once more in between, since confirmation could otherwise hide a hold that was lost. The limit on the page is unchanged.

The other way was to let a release confirm all earlier gaps. An operator who releases a tenant may well expect that. It needs the time of the release in the outlook, and was not built.

## The second reader's verdict

Agreed. The default now promises this tenant's page only after an hour, so the old limit can hold only with 0, and it does. The second look at the hold makes the test stricter. That a release brings the page under the default is checked by `TestAReleaseBringsTheDeadRacksPage`.

The manual still said that released alerts page at once. It now says that a young gap is confirmed first.
