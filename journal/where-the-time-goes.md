# Where the time of the main job goes

## The question

At the full load, which phase of a burst is furthest from the hardware's limit, and are its machines busy, waiting, or held up by a few?
One machine cannot answer that: it has neither links nor room for 671 GB. It takes the full load's 233 VMs once, after eleven have shown that the meters work.
