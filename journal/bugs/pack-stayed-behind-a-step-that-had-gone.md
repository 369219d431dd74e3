# A pack stayed behind a step that had gone

A plain seed failed `garbage_goes`: two minutes after a flaky store had recovered, a helper still had a record of a published step.

An awaited pack lets that of the run's earlier step go first. When the earlier write failed and its records went back to their packer, its entry was dropped
while it still counted as awaited. So the later step was never told, and its retry was due half a head start later, which is 12 hours. The entry now releases its successor as it goes.
