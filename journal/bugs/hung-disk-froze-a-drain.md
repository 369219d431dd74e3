# A hung disk froze a helper that was told to drain

**Found** as a lead by the tester of the data path.

**How it showed.** A helper whose whole folder hung went on serving, but fell silent on SIGTERM and never ended.

**Cause.** It wrote its phase into the folder on its event loop.

**Fix.** Another thread writes that. Once the helper has drained, it waits at most 10 s for the disk.

**Test.** `test_a_helper_whose_whole_folder_hangs_drains`.

**Cost.** Such a folder does not say that it was drained. Only the exit status does.
