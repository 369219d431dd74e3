# A key of very many parts crashed the reader of pool files

**Found by** an independent test, once.

**Symptom.** A pool file with a key of 200,000 dotted parts ended the command with SIGSEGV.

**Cause.** toml++ recurses for each part, with no limit. 10,000 parts took between 2 and 4 MiB of stack.

**Fix.** A file with over 4,096 dots is refused before it is parsed. Counting only those in keys would take a second parser.

**Test.** `tests/cli/test_operator_files.py::test_a_key_of_very_many_parts_is_refused`, which fails on 598ee29.

**Cost.** A pool file can list about 1,300 seeds by IP address.
