# A helper did not start in a test's set-up

**Seen** once in a whole run of CI, and in none of 230 repeats. Its log was not kept, but the message shows that the helper had exited, and was not merely slow.

**What was read.** A new helper waits for etcd and for a store that is down. It exits only if its folder cannot be made or is locked, the store does not create files exclusively, or it cannot listen. Each test has folders of its own,
and a folder store creates by `link`.

**The likeliest cause is the tests' addresses.** Each fault test drew one of 65,024 loopback subnets at random and used fixed ports in it, and nothing kept two from drawing the same. With 200 such tests, eight at a time,
that happens in about one whole run of 50. Two pools that were given one subnet failed with just that message: "h1 did not start". The one real case cannot be checked.

**Fix.** A test binds a port in its subnet for as long as it runs, and draws again if that is taken. The product is unchanged.

**Tests.** `test_two_pools_that_draw_the_same_addresses_do_not_share_them`, and `test_helpers_that_start_at_once_all_serve`, which starts twelve helpers three times.
