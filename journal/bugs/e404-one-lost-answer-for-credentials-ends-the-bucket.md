# E404: one unanswered request to STS cuts a node off from its bucket

Area: Rules and the pager

## How it showed

An outside test of f5a61808 found it, on the unchanged programs.

- **Kind:** hang
- **Takes:** a rare combination: the bucket's credentials come from a role, as with the chart's `serviceAccountName`, and one renewal stays open without an answer, as at a stuck proxy
- **Promise:** "credentials come from AWS's variables, profiles and roles, as in its own tools", and old samples are lacking only "while the bucket is down" (docs/storage.md).
- **Shown:** 3 of 3 runs. The control, which hangs up on that renewal, passed 1 of 1.

A mock of STS answers every request at once, but for one. S3 is well throughout.

The node never asks STS again. A query of yesterday's samples was still incomplete after 1,100 s, when the longest run ended. By reading, sealing and the saving of the catalog stop too, since all calls need the credentials. In the control the query was complete after 1 s.

With all renewals hanging, `tidemark status` took 20 s, and a stop 28 s. With S3 hanging instead they took 5 s and 1 s.

## The cause

`awsCredentials.Retrieve` in internal/bucket/s3client.go counts on its 20 s to end the fetch. But the SDK's `CredentialsCache` runs one shared fetch under `suppressedContext`, which has no deadline, and its HTTP client has no timeout by default. Each later call joins that fetch.

Those calls also wait one after the other, 20 s each, under the lock of minio's `Credentials`, whatever their own contexts say.

## The fix

Each request for credentials has 10 s, at STS, SSO and a container's endpoint alike, and keeps no connection. The SDK then asks again. The calls that have queued behind a failed one get its error at once.

Renewing in the background was not built. A call can still wait 20 s for credentials, whatever its own deadline.

## The test

`TestARequestForCredentialsThatIsNeverAnsweredIsMadeAgain` and `TestCallsThatQueueForCredentialsFailTogether`. The run above now passes.
