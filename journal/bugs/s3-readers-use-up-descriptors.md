# Readers of S3 used up their descriptors

**Found** by a tester of outside services. With a limit of 1,024, about the sixth simulation could not be opened.

**Cause.** Each opened store kept 64 idle connections, of three descriptors each.

**Fix.** A process keeps its 96 most recent ones, over all stores.

**Test.** `test_a_reader_of_many_simulations_in_a_bucket_keeps_few_descriptors`.

**Cost.** A process that works hard on many buckets in turn connects more often.
