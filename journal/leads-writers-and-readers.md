# Leads on writers, connectors and exports

Testers left these untried, or saw them only in the code.

| Lead | Outcome |
|---|---|
| A step that `end` left BUSY is dropped at `close` | [Fixed](bugs/busy-step-was-dropped-at-close.md) |
| An overtaken connection saves a step that it reports as failed | [Fixed](bugs/overtaken-connection-got-a-conflict.md), by reading: an ending is committed only if it follows the step that it names |
| A connection keeps its finished runs | True, since their handles stay valid. 300 runs took 1.0 MB, and no CPU while idle. It breaks no promise |
| Writers can add runs to `NAME.overN` | Reproduced, and [fixed](bugs/writer-superseded-windows.md) |
| A variance is 2% off near float64's resolution | Values of 1e9 that span 40 units in the last place gave up to 4.7%, or 1.1e-13. That is within the stated bound, which allows for the sum's rounding: 2.9e-10 |
| An idle run that is moved into another store is missing from `status` | Reproduced. Its mark stays in the old store, and finding it would take a look at every run. `ls` and `status --simulation` show it, so it is a [limit](../docs/limits.md) |
| The ADIOS2 writer's `CurrentStep` differs from BP5's | [Fixed](bugs/writers-current-step-lagged.md) |
| openPMD's `new_step` reads one more iteration than BP5 | Three iterations gave six steps in both. openPMD listed one of them in its mode for BP5, and three in its mode for SST, which reads ours. So the difference seems to be its own |
| ParaView shows the step before 0.30000000000000004 | No longer, by reading: `step_at` allows for rounding |
| An interrupted VTK export leaves complete `.pvd` files | By reading, they are written after all images are synced, so one that is there has all its steps |
| VTK omits a fourth axis's coordinates | They are field data now |
| Exports miss a change from text to uint8, or split a table's name | [Fixed](bugs/exports-missed-a-kind-and-split-a-name.md) |
| Exports do not open in xarray with an unknown calendar, or `noleap` and an untimed step | [Fixed](bugs/months-and-years-lose-their-dates.md) |
| `reindex(time=...)` does nothing | Reproduced, and [fixed](bugs/reindex-by-time-did-nothing.md) |
