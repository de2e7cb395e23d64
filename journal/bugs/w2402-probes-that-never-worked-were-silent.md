# W2402: nothing said that the probes of the load balancer had never worked

Area: Late data

## How it showed

In [a walk through the manual](../a-newcomers-walk.md), a private authority signed the load balancer's certificate. The manual gave `SSL_CERT_FILE` only to the commands, so every probe of `--external-url` failed.
With HAProxy stopped for ten seconds, `tidemark_load_balancer_down` was 0, `status` exited with 0, and the logs had nothing. With the variable, the same outage held the watermark.

## The cause

Failed probes are ignored until the address has answered once. That is deliberate, but the reason for the failures was thrown away.

## The fix

A node whose first minute of probes reach no node logs that once, with the error. The manual gives the variable to the nodes too. The cluster goes without the probes until the operator acts, and `status` does not show that.

## The test

`TestOnlyAnExternalURLThatHasNeverAnsweredIsLogged`, in `internal/server`.
