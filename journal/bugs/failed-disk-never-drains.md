# A helper with stripes on a failed disk never drains

**Found by** the tester of the data path.

**How it shows.** A helper that holds more than its cache gets EIO from its disk. The others rebuild its blocks, and every step is
published. On SIGTERM it drains without end.

**Cause.** A record that cannot be read goes only on a notice that it is stored, or if its step is found published. The helper
that rebuilt it sends no notice (`helper/hold/take_over.cpp`), and `helper/hold/write_back.cpp` does not look for the manifest of a pack
that is awaited.

**Fix.** A helper looks in the store for each record that it cannot read (`helper/hold/unreadable_records.cpp`). It lets one go if the step
is published, or a durable pack has that version with an intact body. So it works behind a gap too, and with a disk that hangs.

**Test.** `test_a_holder_whose_disk_breaks_under_a_backlog_holds_nothing_up` in `tests/faults/test_unable_helpers.py`.

**Cost.** Such a helper reads the packs' indexes of its steps about once a second, and each of its records once.
