"""A pool whose processes, disks, clocks and links a test can break."""
