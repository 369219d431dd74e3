# `up` restarts helpers to give them new options

**Problem.** `up --plugin-dir` on a running pool reported success, and every step then recorded a failed plug-in. `--staging-limit` and `--idle-time` did nothing either.

| Option | Verdict |
|---|---|
| Refuse, and ask for `down` | Stops every job for a setting |
| A message that changes a running helper | Three modules would need setters, and the journal's segment size follows from the staging limit |
| Drain and replace each | A drain needs the store or room on other helpers. The usual reason to raise the limit is that there is neither |
| Kill each and start it in its folder, one at a time | Chosen. The pool promises to bear that |

Which helpers need it is read from their command lines, so an interrupted `up` is finished by the next.

**Cost.** Eight helpers took 1.7 to 2.0 s on a loaded machine. Four simulations of eight ranks, with a step every 0.2 s, had a worst stall of 0.25, 0.23 and 0.44 s,
against 0.04, 0.03 and 0.07 s in alternate runs without a restart. All blocks were saved. A large pool was not timed.

**Found on the way.** A new `up` beside running helpers of the release before waited two minutes, and with a new option would have replaced one of them. It now refuses at once.
