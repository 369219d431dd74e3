# Design decisions

Each entry gives a problem, the options that were tried, and why one was chosen. It describes the code and figures of its time; [the manual](../README.md#manual) describes today's.
An entry marked **superseded** is kept to show why that design lost.

Plain bugs are in [bugs/](bugs), each named after its symptom. Every other entry is listed here, which a test checks.

## Foundations

- [Prior art: SeerX and Colza](prior-art.md)
- [The first design, and where it departs from the plan](design.md). **Partly superseded** by [one-judge](one-judge.md): parking and small ledgers.
- [Staging on helpers, or writing straight to the store](staging-or-straight.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The main job on separate machines, with repair from the sender and packs sent ahead](main-job-on-separate-machines.md)
- [A source tree that shows where code runs](source-layout.md)

## Writers and runs

- [The writing interface](writing.md). **Partly superseded** by [telling-writers](telling-writers.md): the default run.
- [Writing whole steps](writing-whole-steps.md)
- [The cost of a small array, and a rank's memory](cost-of-a-small-array.md)
- [Integers, vectors, static fields and stretched axes](field-kinds.md)
- [Five axes, booleans, complex values, narrowed doubles and nodal boxes](kinds-of-value.md)
- [Keeping a nodal box as it was given](nodal-boxes-as-given.md)
- [Counting a shared node once](shared-nodes-counted-once.md)
- [Failing a compiled program that lost a block](exit-status.md)
- [Default runs, and telling a writer that nothing will be published](telling-writers.md). **Partly superseded** by [seats-and-facts](seats-and-facts.md): judging a gap.
- [Seats, and failing only on facts](seats-and-facts.md)
- [Telling two launches of one name apart](two-launches-had-one-name.md). **Superseded** by [computed-runs](computed-runs.md).
- [A launch's run is computed, never negotiated](computed-runs.md)
- [A uid for each run](run-uid.md)
- [An ADIOS2 engine, through an interface that hides what an engine needs](adios2-engine.md)
- [An ADIOS2 opening never joins another's run](adios2-openings.md)

## Sending

- [Rebuilding the send path](send-path.md)
- [The rank's one pass, and the uplink's threads](raw-path.md)
- [An uplink keeps to its job's share of a machine](uplink-keeps-to-its-job.md)
- [A crowd's small blocks share pieces](small-blocks-share-pieces.md)
- [Whom to serve first](whom-to-serve-first.md)
- [A record shrinks while it waits](shrinking-while-waiting.md). **Partly superseded** by [shrinking-only-where-it-pays](shrinking-only-where-it-pays.md): when it does.
- [Shrinking only where it pays](shrinking-only-where-it-pays.md)
- [What a block costs its sender](what-a-block-costs-its-sender.md)
- [The slowest sender](slowest-sender.md)
- [Parity instead of a second copy](parity.md). **Partly superseded** by [open-stripes](open-stripes.md): forming a stripe.
- [Stripes that fill as records leave](open-stripes.md)
- [Where to compress](where-to-compress.md). **Partly superseded** by [send-path](send-path.md): the default.
- [Admission in a burst of 80,000 ranks](admission.md). **Superseded** by [send-path](send-path.md).
- [Commits in a crowd](commits-in-a-crowd.md). **Partly superseded** by [send-path](send-path.md): its pacing of ranks.
- [Leads about crowds and late answers](leads-crowds.md)
- [Leads on links and repair](leads-links-and-repair.md)
- [Commits in the full crowd: asking holders, and hedging](commits-in-doubt-in-the-full-crowd.md). **Partly superseded** by [late-holders](late-holders.md): asking beside the vote.
- [A block whose holders are late for its commit is placed again](late-holders.md)
- [In a slow pool, senders keep their place](overload-of-a-pool.md)
- [The cost of waiting](cost-of-waiting.md). **Superseded** by [send-path](send-path.md).
- [Full links](full-links.md). **Superseded** by [send-path](send-path.md).
- [Spreading a burst](spread-bursts.md). **Superseded** by [send-path](send-path.md).
- [A slow sender](slow-sender.md). **Superseded** by [send-path](send-path.md).
- [One budget for a block and a helper](one-budget.md). **Superseded** by [send-path](send-path.md).
- [A slow link in a burst that queues for seconds](slow-link-in-a-long-burst.md). **Superseded** by [send-path](send-path.md).

## The ledger

- [One judge for a run's ledger](one-judge.md)
- [Members are never reused, and a ledger always has a judge](members-are-never-reused.md)
- [A drain beside a dead member](drain-beside-a-dead-member.md)
- [Leads on ledgers, etcd and identities](leads-ledgers.md)
- [What a ledger cannot do without the store](ledgers-without-the-store.md)
- [Copying a ledger before it is sealed](copy-before-the-seal.md)
- [Whole steps in the ledger](whole-steps-in-the-ledger.md)
- [Why a gap holds up later steps, and why open steps are limited](steps-behind-a-gap.md)
- [A pool is set to bear one failure or two](setting-of-failures.md)
- [Adopting as a new run](adopting-as-a-new-run.md)
- [Migrating ledgers offline](offline-migration.md)
- [A folder knows its pool and its store](identities.md)
- [Histories that look alike](histories-that-look-alike.md)
- [One pool for a run](run-claims.md). **Superseded** by [one-judge](one-judge.md).

## Holding and repair

- [Holding records that their sender places](holding-records.md)
- [The journal on a helper's disk](local-disk.md)
- [Repair never waits for the store](repair-never-waits-for-the-store.md)
- [Repair shares the links with a burst](repair-shares-the-links.md). **Reverted:** it broke the promise on a second loss.
- [A stripe's sender replaces what it loses](repair-from-the-sender.md)
- [A drain takes the quickest way out](a-drain-takes-the-quickest-way-out.md)
- [Copies and parities for two failures](copies-for-two-failures.md)
- [Why a small failure domain sets the pace](small-domain-sets-the-pace.md)
- [Pack size, and the default codec](pack-size.md)
- [Write-back yields to intake](write-back-yields.md)
- [Writing during the burst](writing-during-the-burst.md)
- [A helper's CPU for a block, and its memory in a shrink](a-helpers-cpu-and-memory.md)
- [Writing a step before it is complete](writing-early.md)
- [Few files in the store](few-files.md). **Partly superseded** by [holding-records](holding-records.md): teams of holders.

## Publishing and analysis

- [Checking that blocks tile a field](tiling-check.md)
- [Publishing a step of a million arrays](publishing-whole-steps.md)
- [Publishing steps side by side](steps-side-by-side.md)
- [Publishing beside an ill shard](publishing-beside-an-ill-shard.md)
- [The wait for a burst's results on real links](due-to-visible.md)
- [Whole-field analyses](analysis.md)
- [One build of a plug-in for each result](one-build-of-a-plug-in.md)
- [Quantiles of skewed fields](quantiles-of-skewed-fields.md)
- [Windows are a function of the store](windows-and-expiry.md)
- [Derived fields](derived-fields.md)
- [Summaries and `keep_if`](summaries-and-keep-if.md)
- [Deletion on proof](deletion-on-proof.md)
- [A turn is kept by progress](turns.md)

## Stores

- [Writing packs to a folder](posix-store.md)
- [The S3 store, and going past one store machine](s3-store.md)
- [A store whose exclusive create slips](slipping-creates.md)
- [Opening a new run on S3](opening-on-s3.md)
- [Telling a folder store from its absence](store-marker.md)
- [Checking bytes on their way to the store](checked-writes.md)
- [Running out of space](running-out-of-space.md)
- [Ballast for a full store](ballast-for-a-full-store.md)
- [The next step always gets in](next-step-gets-in.md)
- [Leads on quotas, upkeep and memory](leads-of-quotas-and-upkeep.md)

## Compression

- [Codec](codec.md)
- [Every mark of "no data" counts, wherever cells are measured](marks-of-no-data.md)
- [No step refers to another's attributes](attributes-stand-alone.md)
- [The lattice coding](lattice-coding.md)
- [The wave coding](wave-coding.md)
- [Interpolation, and what `best` picks](interpolation-coding.md)

## Reading and exports

- [Reading, exports and deletion](reading.md)
- [Reads over many steps, and of scattered cells](reads-over-many-steps.md)
- [A waiting reader asks for one sign at a time](cheap-waits.md)
- [Steps that a restart supersedes](superseded-steps.md)
- [Whole steps in xarray and the exports](whole-steps-as-datasets.md)
- [One netCDF file that CDO and NCO read rightly](netcdf-export.md)
- [A Zarr export that netCDF reads](zarr-for-netcdf.md)
- [ParaView opens a store in place](paraview-reader.md)

## Network and membership

- [The loop and its links](transport.md). **Partly superseded** by [cost-of-a-message](cost-of-a-message.md): Asio.
- [The cost of a small message](cost-of-a-message.md)
- [Limiting calls in progress](calls-in-progress.md)
- [Where a helper is reached](where-a-helper-is-reached.md)
- [The etcd client](etcd-client.md)
- [Membership at scale](membership-at-scale.md)
- [Costs that grew with helpers times runs, or with ranks](costs-that-grew-with-scale.md)

## Operating, and several users

- [Managing a pool's processes](local-pool.md)
- [`up` restarts helpers to give them new options](options-of-a-running-pool.md)
- [Sizing the pool from its load](autoscaling.md)
- [Telling whether a pool is healthy](health.md)
- [A budget for the search for blocks](budget-of-the-block-search.md)
- [An operator's command asks in growing waves](asking-a-pool-in-waves.md)
- [A run's totals in the metrics](run-totals.md)
- [A pool's age](ageing.md)
- [Who may read a user's results](owners-of-results.md)
- [Revoking one token](revoking-a-token.md)
- [Usage and quotas](usage-and-quotas.md)
- [Room and time for other users](room-for-other-users.md)
- [Several accountants](several-accountants.md)

## Testing

- [The seeded simulation](simulation.md)
- [The simulation's oracle, without etcd](oracle-without-etcd.md)
- [Modelling the protocol](model.md). **Partly superseded** by [model-of-the-epochs](model-of-the-epochs.md): the ledger's models.
- [One model of the epochs](model-of-the-epochs.md)
- [Fault checks on real processes](fault-checks.md)
- [The load generator and the verifier](generator.md)
- [Generating and verifying whole steps](loads-of-whole-steps.md)
- [A quicker CI](quicker-ci.md)
- [Tests that went or changed](tests-that-went.md)
- [Checks that were restored](restored-checks.md)

## Measurements and reviews

- [Where the main job's time goes](speed.md)
- [What the fixes for lost data and wrong answers cost](cost-of-the-fixes.md)
- [Three versions on one machine](one-machine-figures.md)
- [What the fixes after release 0.3.0 cost](cost-of-the-fixes-after-0-3.md)
- [What one history and quick drains cost](cost-of-one-history-and-quick-drains.md)
- [Ill stores, losses at the peak and derived fields, timed](ill-stores-losses-and-derived-fields-timed.md)
- [This release timed against 68db1369](timed-against-the-last-release.md)
- [Catching up on busy shards](catching-up-on-busy-shards.md)
- [Why bursts got slower where links do not limit](why-bursts-got-slower.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [Swings on one machine](scale-one-machine.md)
- [The final design on many machines](scale-runs.md)
- [Runs on several machines](several-machines.md)
- [Scale before the uplink](scale-with-turns.md). **Superseded** by [send-path](send-path.md).
- [A run's folder belongs to its uid](run-folder.md). **Partly superseded** by [one-layout](one-layout.md): nesting, and marks of used names.
- [One uid, one history: the layout of a store](one-layout.md)
- [A catalog, and shards that come and go](catalog-and-shards.md)
- [Packs are placed late, and hedged](packs-are-placed-late.md)
- [Marking the runs of earlier releases, once](upgrade-once.md)
- [Whoever refuses says why](typed-causes.md)
- [Upgrading under running jobs](rolling-upgrades.md)
- [The ledger's chain lies apart from the run's folder](chain-apart-from-the-folder.md)
- [Telling an old copy of the store, and a lost marker](counts-in-the-store.md)
- [Telling a moved folder from a copy of a pool](generation.md)
- [A second check against the promises](second-check.md)
- [The last check against the promises](final-check.md)
- [A check of whole steps, two failures, quotas and ADIOS2](third-check.md)
- [A check that can be repeated: ill shards, bursts, backup and restore](fourth-check.md)
- [A check of quotas, derived fields, changes of shards and upgrades](fifth-check.md)
- [The code against what it relies on](dependency-check.md)
- [Leads on writers, connectors and exports](leads-writers-and-readers.md)
- [Reading the project as a newcomer](newcomer-check.md)
- [What release 0.4.0 added to the source, and what it deleted](size-of-the-source.md)
