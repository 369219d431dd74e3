# Root's commands left files that helpers could not use

With helpers under a service account, `tidepool expire --user` as root made `.upkeep` as root's. The user's next job then hung, since no helper could write its note. With a umask of 077, helpers could not read a quota that root had set.

Root now writes in a folder store as the account that made the store, with `setfsuid`, which affects one thread. A `chown` afterwards would leave a folder as root's if the command died in between.
It does so only in folders of that account, so those that root made earlier still take its writes. See `tests/usage/test_root_commands.py`.
