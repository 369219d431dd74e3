# The etcd client

Debian 12 has no C++ client for etcd, so Tidepool uses the JSON gateway through libcurl. One thread moves bytes;
retries, the lease and the watch are tasks on the loop.

## A truthful revision

A helper may wait until its watch has reached a transaction's revision. Options:

| Option | Why not |
|---|---|
| The revision in a watch reply's header | It is the member's, and may be ahead of the events delivered. |
| Progress notices | They come every 10 minutes unless the server is configured otherwise. |
| Only the revisions of events | Never reached if the newest write is outside the prefix. |
| Reading the range every few seconds | etcd reads every key even for a filtered range; too much with 1,000 helpers. |

Chosen: events, and one range read when another reply has shown a newer revision and the stream stays quiet. No
newer key and an equal count prove that nothing is missing. Otherwise the stream is dead, so the same read is the
check for a silent connection. Lease renewals supply the revisions for free.

A watch that starts exactly at a compacted deletion loses that event with no error
([etcd-io/etcd#18089](https://github.com/etcd-io/etcd/issues/18089)). Every watch therefore starts one
revision early, which turns that case into a reported compaction.

## Sending once

libcurl repeats a request, POST included, when a kept connection dies without an answer. A transaction aborts in
`CURLOPT_PREREQFUNCTION` the second time that it is about to be sent.

## Timeouts

The first version (69c4379) had fixed limits: 1 s for a renewal and 0.9 s to connect. With 1,000 clients in one
process starting against one TLS member on an overloaded machine, it never settled: every timeout closed a
connection, and the new handshake then timed out. That one process was part of the bottleneck, but the loop
is real. Limits now double while timeouts recur (b81f8cb).

With that, 1,000 client processes started 10 ms apart, each holding a key and watching 1,100, on a 32-core VM at
a load average of 110 to 160. One run:

| Phase | Time, s | etcd, CPU-s | All clients, CPU-s |
|---|---|---|---|
| From the first start until every client had every key | 28 | 159 | 94 |
| Idle | 6 | 7.7 | 3.5 |

Eleven leases expired and were replaced. About 1,500 slow watches were taken for silent, so that wait now grows
with the limits too, and the idle check of a held key is rarer; the run was not repeated. Each join is one message
to every helper, so the cost of a mass start is quadratic: it is the first thing to break as pools grow.

## Authentication

A trial on an etcd with users switched on failed at the first write, though the manual implied that a client
certificate would do. [The gateway does not take a user from a certificate](https://etcd.io/docs/latest/dev-guide/api_grpc_gateway),
so it has to be a password and a token. Tried on etcd 3.4.23:

| Request | With no token, or an expired one |
|---|---|
| Range, transaction | Refused unapplied: "user name is empty" (code 3), "invalid auth token" (16). |
| Lease renewal | Accepted. So renewals do not reveal that a token has expired. |
| Watch | Status 200, "created" and "canceled" together, and the reason as text. |
| Login | Refused if it carries the expired token. Takes 0.10 s. |

| When to log in | Why not |
|---|---|
| For each request | 1,000 helpers that renew every 1.5 s would keep 67 of etcd's cores busy. |
| By the clock | The token's life is etcd's setting, and a new password ends it at once. |
| Only after a refusal | [Some releases hang up](https://github.com/etcd-io/etcd/issues/15256) instead of refusing. |

Chosen: before the first request, and again after a refusal of the token or a hang-up. A timeout keeps the token, or a
busy etcd would be sent a login for each. Refusals are known by their words, because code 3 also means a bad request.

etcd 3.6 [leaves out the `error` field](https://github.com/etcd-io/etcd/issues/21100). That form is tested on the
replies quoted there; no 3.6 server was run.

`init` used to try a deletion, which an etcd that is out of space still accepts. It now tries a put under a condition
that never holds: etcd checks space and permission first, and no revision is made.
