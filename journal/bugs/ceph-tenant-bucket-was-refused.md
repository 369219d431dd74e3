# Ceph's `TENANT:BUCKET` was refused

**Found by** a tester who read public reports. That form is how one project reads another's bucket on Ceph.

**Cause.** A bucket's name could have only letters, digits and `.-_`.

**Fix.** It may have a tenant before one colon, which is sent and signed as `%3A`. `HOST:PORT` is still refused, since it is a likely mistake. This was tried against a scripted server, and not against Ceph.

**Test.** `S3Faults.AsksCephForTheBucketOfAnotherTenant`.
