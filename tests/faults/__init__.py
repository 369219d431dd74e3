"""Real processes under load and faults, checked against the promises in docs/promises.md."""
