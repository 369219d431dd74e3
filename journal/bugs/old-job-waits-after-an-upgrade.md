# A job of an earlier release waits for ever after an upgrade

**Found** with [the faults of the page and `status`](what-the-page-and-status-got-wrong.md).

**How it shows.** The pool is upgraded under a running job, whose sends then wait without end.

**Cause.** The helpers refuse its wire version, and that release never takes a denial as final for a send.

**Not fixed.** This release's uplink refuses its blocks in that case, but the running program cannot be changed. Helpers report its machine in an alert.

**Test.** None shows the wait, which takes a build of the earlier release.
