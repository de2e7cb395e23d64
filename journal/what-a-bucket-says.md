# Whose word says that an object is gone, and which bucket is meant?

Date: 2027-01-08. Status: current.

## A loss, or an outage

A block that is missing is lost: a rule that needs it stops waiting, and an operator may give it up. A block that is out of reach is waited for.
A proxy with no route to the store answered a plain 404, and a recording rule lost its windows of that time. The S3 client makes up the code `NoSuchKey` for any 404 whose body it cannot parse.

Reading every way to the verdict "lost" showed four more of the kind:

| What happened | Why it passed for a loss |
|---|---|
| The connection closed before the answer | The error wraps `io.EOF`, as that of an object which is too short does |
| It closed within the answer | `io.ErrUnexpectedEOF`, likewise |
| A proxy sent a maintenance page with 200 | It has the wrong length or hash |
| A folder was unmounted | Every file in it is "not found" |

All five are now outages. They are told apart in `bucket`, so no caller had to change. `TestOnlyS3sOwnWordSaysThatAnObjectIsMissingOrShort` has both sides.
An empty mount point that is the bucket's own folder still looks like an empty bucket.

## AWS's variables

`AWS_ENDPOINT_URL_S3` and `AWS_DEFAULT_REGION` were not read, and a path in the endpoint was dropped.

| Option | For | Against |
|---|---|---|
| Read those two by hand | Two lines | Leaves a profile's region, endpoint and role, `AWS_CA_BUNDLE` and `AWS_EC2_METADATA_DISABLED` |
| AWS's S3 client | Everything | A new large dependency, and every request changes. Not tried |
| **AWS's `config` package, with our S3 client** | AWS's own reading of its settings. Alertmanager links it already | An adapter, and a request to an endpoint with a path is signed again |

Without any credentials a request now fails and says so, as in AWS's tools, where it used to go out unsigned.
All of this was tested against servers on loopback only. Roles, Amazon's own endpoints, and the settings for FIPS, dual stack and ignoring endpoints were not run.
