# A job of release 0.3.0 or earlier waits for ever after an upgrade

**Found** with [the faults of the page and `status`](what-the-page-and-status-got-wrong.md).

**How it shows.** The pool is upgraded under a running job, whose sends then wait without end.

**Cause.** The helpers refuse its wire version, and that release never takes a denial as final for a send.

**Not fixed.** Since release 0.3.1 the uplink refuses its blocks in that case: a job of that release got `Denied` within a second, with either kind of uplink. An earlier program that is running cannot be changed. Helpers report its machine in an alert.

A fix exists: helpers could speak each earlier handshake, and enough of its messages to give a final error. That is code only for programs which the upgrade's steps say to stop. It breaks no promise, since the job waits as for a pool that is down, and nothing saved is lost. So it is listed as a limit.

**Test.** None shows the wait, which takes a build of the earlier release.
