# With authentication, running helpers never noticed that etcd was restored

**Found** by an independent test of the operator's tools. After a restore every call of every helper timed out, while `etcdctl` worked. No run could be opened.

**Cause.** etcd's default token names the index of its log at the login, and etcd waits for that index before it judges the token. A restored log is shorter, so the call is never answered
([etcd's issue 11377](https://github.com/etcd-io/etcd/issues/11377) reports such a hang). A helper gave up a token only on a refusal or a hang-up.

**Fix.** After a timeout, the gateway reads one key without the token. If etcd answers that, if only to refuse it, and does not answer the same read with the token, the helper logs in again. It then notices the restore as usual.

**Test.** `test_helpers_that_have_logged_in_notice_a_restore`.

**Cost.** Up to two small reads after a timeout, one at a time, and only with authentication. Such a pool notices a restore about 10 s later than one without.

**Not chosen.** Logging in after every timeout. A login costs etcd a tenth of a second, so one pause of etcd under 512 helpers would bring it 50 s of work.
