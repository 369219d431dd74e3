# Readers of S3 use up descriptors

**Found by** the tester of outside services.

**How it shows.** A script opens the members of an ensemble, and reads a series from each. About the sixth fails with an error that blames
the server.

**Cause.** Each opened store keeps 64 idle connections of three descriptors each (`common/store/s3_client.cpp`). They are not shared, and
never time out. `/proc` confirms it.

**Not fixed.** No fix has been tried.

**Test.** `test_a_reader_of_many_simulations_in_a_bucket_keeps_few_descriptors` in `tests/open_bugs/test_resources.py` is expected to fail.
