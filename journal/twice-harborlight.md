# What stops twice Harborlight, and does real traffic now survive a dark zone?

Date: 2027-01-10. Status: current.

**The questions, written before the machines were borrowed.** [Irregular senders with real rules](harborlight-with-real-traffic.md) overloaded the cluster once a zone was dark, mostly with work about waiting. That work has been cut, and tenants are narrow.
Does it hold now, and with TLS and tokens, which no full-size run has had? And do the same 24 machines carry twice Harborlight in health: 300 million series, 16 million points a second, 800,000 rules and 3,000 queries a second? One machine holds a sixth.
