# Appending through ADIOS2 replaced saved steps

The engine began an appending run after the last step that the timeline listed. If the pool had yet to publish the earlier run's last steps, as with a slow or full store,
the new run took their numbers and so superseded them, with no error. If all steps had been deleted, it began again at 0.

The store cannot tell what is saved, and a run whose writers died stays open for a minute, so waiting for it to be idle would hold up every quick restart.
The library now asks the earlier run's ledger, as `close` does, waits until its complete steps are published, and takes the last published number, deleted or not.

The engine's reader had the same blind spot. It listed the timeline when it found a new run, and missed what the older one published afterwards. It now lists again at the new run's first step.
